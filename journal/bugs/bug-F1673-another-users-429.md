# F1673: Another user's row with a 429 did not keep a key from being freed

The outside test of the take-overs' fixes found it. After a restore had lost a handle's run under a second login, that user's row had `ran` true and status 429. `reconcile --has-every-attempt` freed the key, and the handle was charged again.

**Cause.** A status that asks for another attempt may hide a later run, so it blocks a freeing in a row of the doubt's own user. The check of other users' rows listed the kinds that may have run, and left that one out.

**Fix.** Every user's row may be of a run unless it records a failure. The checks of [F1261](bug-F1261-freed-though-it-ran-for-another-login.md) and [F1561](bug-F1561-later-run-hides-a-lost-one.md) then apply to it.

**Test.** `freeing::another_users_row_that_asks_for_another_attempt_may_be_of_a_run`, which fails without the fix.

**Cost.** A doubt may need `resolve` if another user with the same key was only turned away, and the export says `ran` true for that.
