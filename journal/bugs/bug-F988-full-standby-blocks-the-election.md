# F988: A standby with a full disk kept a shard without a primary

The outside test of the cluster found it. The full node won the proof, failed to write a setting 188 times, and kept the key. Or it never turned to the other candidate.

**Cause.** No rule knew of a full disk.

**Fix.** A full node says so in its report, and passes the key to a proved node with room. It tries to lead only after 5 s without one.
Each node keeps 2 MB back, which it frees when the key changes, so that Patroni can turn it to the candidate.

**Test.** `failover::a_candidate_with_a_full_disk_passes_the_key_on_and_votes`.

**Cost.** 2 MB a node. A server that its full disk has stopped counts as down.

The test of a full candidate later failed once in CI: a restartpoint crashed its server while the reserve was unspent. A candidate now spends it at once, and the chore reads the key itself.
