# R39: An edge that freezes in a SQLite commit stops the others' payments

It is entry 39 of [the recorded bugs](../recorded-bugs.md), from the guarantees of 0.2.0. They stay stopped until it wakes or is killed. **It is open.**

**Cause.** It holds the file's write lock.

**No fix was tried.** No other process can take that lock safely. Two rules were considered. Allowing one edge on a file would forbid a release in place, in which two processes share it.
Committing in a child process helps only if the child is not frozen too, as it is with a container or a machine.

**Test.** The case `leads/frozen_edge_stops_the_others_payments.py`, expected to fail.
