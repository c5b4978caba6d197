# F3125: one user's entry was paid with the next user's token

The review of the stated limits listed it, and an outside test then showed it.

**Cause.** The account never left the phone.

**Fix.** An entry carries a hash of its account in `larkwire-account`. A route with `user` refuses a token of any other user, and
the entry stays.

**Cost.** An account must now be the user's ID. Entries of format 1 name none, since theirs need not be. A route that does not
verify users cannot check.

**Test.** `a_payment_that_names_its_account_runs_for_no_other_user`, and `an_outbox_is_paid_only_by_its_own_user`.
