# F1376: an edge that had been left behind passed no removal to its heir

Reading gave the lead that a middle edge may confirm a removal for an heir that hangs. Tests on the real program showed two forms, each after an edge had been paused for 10 s.
A middle edge confirmed its elder's purge while the youngest was paused. And a payment that ended at the old edge left the old body in the new one's cache, for all of its lifetime.

**Cause.** One flag meant both "the heir has died" and "the heir no longer listens", and either counted as a confirmation.

**Fix.** Only an heir's death stands for its confirmation. An heir goes on reading the removals of an elder that it has left behind. An edge that can hear its heir no more confirms nothing,
and the sender repeats the removal until the heir reads it itself.

**Test.** In `take_over::hangs`, `nor_does_one_that_was_left_behind` and `a_write_that_ends_at_an_edge_that_was_left_behind_removes_at_its_heir` failed first.
By reading, a middle edge could also confirm in the moment of its exit. The same rule closes that, but `a_middle_edge_that_exits_confirms_no_purge_for_a_paused_heir` passed in its one run before the fix.

**Cost.** An edge that was left behind waits for a paused heir before it ends a payment's task, as any elder does. An heir of 0.4.0 still ignores such an elder, which does not wait for it.
An elder of 0.4.0 still sends no such removal. With 0.4.0 on either side, the old edge exited and the old body stayed: see [F1378](bug-F1378-hung-elder-beside-0-4-0.md).
