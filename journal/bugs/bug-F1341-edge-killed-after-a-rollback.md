# F1341: A healthy edge was killed after a rollback and a second upgrade

The outside test of the operator's tools found it. 8 of 80 payments fell into doubt.

**Cause.** An heir gave every elder its pidfd, but spoke only on the tie that it read. The edge of 0.4.0 in the middle read the first tie, and said nothing.

**Fix.** An heir sends pulses on every tie, unasked. So silence means that no edge that could be killed runs.

**Cost.** Two short notes a second for each elder.

**Test.** The command's `take_over::rollbacks::an_edge_that_follows_a_rollback_is_not_killed`.
