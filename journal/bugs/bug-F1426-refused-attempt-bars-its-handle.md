# F1426: an attempt that was refused under another login barred the handle for its owner

The outside test of payments found it. Ann's handle got 401 under Bob's login, Bob paid his own order of that number, and Ann's handle was `taken` from then on.

**Cause.** A note outlasts its claim, and any row that it led to counted as the handle's.

**Fix.** The row counts only if the handle's secret opens it, the note says that it was matched, or only its address is left.

**Test.** `ties::a_refused_attempt_does_not_tie_its_handle_to_a_later_payment`. The model in `logins` no longer allows that answer.

**Cost.** None.
