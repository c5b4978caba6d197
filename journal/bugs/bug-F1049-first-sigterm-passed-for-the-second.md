# F1049: After a take-over, the first SIGTERM dropped payments into doubt

The outside test of reloads and take-overs found it. The old edge exited at once, and the retry of a payment that had run got 502.

**Cause.** Any signal during a drain was taken for the second, though a take-over begins a drain with none.

**Fix.** Signals are counted from the start of the process.

**Cost.** None.

**Test.** The command's `take_over::reloads::an_edge_that_was_taken_over_stops_at_once_only_at_its_second_signal`, which failed before.
