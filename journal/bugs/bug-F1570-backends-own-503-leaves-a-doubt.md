# F1570 (open)

A payment is left in doubt though nothing has failed, if its backend itself answers with a gateway's status, such as 503. Reading the promises against the changelog showed it.

**Cause.** [F1202's fix](bug-F1202-sidecars-503-is-stored.md) doubts what a proxy may have made. The edge reads the same bytes from a backend that turns a payment away and from a silent proxy that has lost one. Storing both gives a wrong answer, so that fix stays.

`refused_statuses` or `backend_is_direct` states what the edge cannot know.

**Test.** `relays::a_backend_that_turns_a_payment_away_with_503_leaves_no_doubt`, which is expected to fail.
