# F1487 (open)

Behind an HTTP proxy, an open app's first new payment after a move of a PostgreSQL ledger ends as unknown, and never runs. The outside test of F1166's fix found it.

**Cause.** It is F1203, which that fix extends to sound moves: the app's reading predates the copy, and a relayed refusal proves nothing. No fix has been tried.

**Test.** known-bugs/cases/twice/new_payment_fails_after_a_sound_move.py.
