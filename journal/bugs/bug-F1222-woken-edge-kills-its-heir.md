# F1222: An old edge that woke from a pause killed its healthy heir

The outside test of [F1056](bug-F1056-hung-heir.md)'s fix found it. Five payments fell into doubt, and the old edge served a body that a write had replaced.

**Cause.** The heir's removals filled the tie, so its note that it had left the old edge behind was dropped. That edge took the silence for a hang. The note of a stop could be lost in the same way.

**Fix.** Notes that repeat use only a quarter of the socket's buffer (70 short ones of 278). The rest is kept for those that are sent once. Waiting for room would not do, since the sender may exit first.

**Cost.** One more system call for each note.

**Test.** The command's `take_over::hangs::an_old_edge_that_slept_through_many_writes_learns_that_it_was_left_behind`.
