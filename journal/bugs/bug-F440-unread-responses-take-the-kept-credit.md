# F440: Unread responses took the credit that is kept for awaited ones

The edge's own `stalls::rides_pass*` tests showed it on a busy machine: a payment's response stood still for 30 s behind 1,200 unread downloads, and
failed. About one run of the six tests in four failed so. The fix of [F181](bug-F181-short-messages-starve-the-rest.md) caused it, and no release has it.

**Cause.** A debt's payment to bulk data may reach into the kept credit by as much as awaited messages hold unacknowledged, since that comes back.
But a peer can return their credit before it acknowledges them. It was then counted twice, and bulk data that nobody read took half of the reserve
or more for good. A receipt must leave half of the reserve to smaller messages, so it got nothing. A trace of a failing run ended with 16,384 of
32,768 bytes left.

**Fix.** The sender notes how much of the reserve a payment has left. Awaited messages take their parts of that and of what they hold, so some credit is
always theirs, in whatever order frames come.

**Rejected on paper.** Counting only unsent bytes is exact, but would bring back F181 where credit is the limit. Sending an acknowledgement with
each grant would mend only our own client.

**Cost.** None was measured. Behind unread responses the reserve can still shrink to a quarter, so a long receipt takes more round trips.

**Test.** `room::tests::urgent_messages_pass_unread_ones_although_their_credit_comes_before_their_acknowledgements` failed without the fix. The edge's
tests are unchanged, and passed 40 runs of 40 on the same busy machine.
