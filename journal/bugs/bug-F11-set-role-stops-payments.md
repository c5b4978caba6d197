# F11: A login with `SET role` took no payment

The specs tester found it. On a replicated primary every payment got 503, and the gatherer panicked.

**Cause.** `pg_stat_activity` hides a login's sessions from a role that it has set.

**Fix.** Every look at other sessions drops the role for its own transaction.

**Cost.** None seen.

**Test.** `streams::a_login_that_sets_the_owners_role_pays_directly_and_through_a_gatherer`.
