# F434: The restore of a dump deadlocked with edges that stayed up

The operator tester saw 9 of 42 restores fail so, and none with 0.2.0.

**Cause.** A batch's statement had come to name `claims` and `settled`, so it locked those before it asked for `sessions`. The restore takes `sessions` first.

**Fix.** The statement names `sessions` first, in a branch that the planner removes. The tester proposed another order in the manual, but edges of 0.2.0 lock in the old one.

**Cost.** None seen.

**Test.** `manual::an_edge_that_waits_for_a_restore_holds_no_table_that_it_will_drop`.
