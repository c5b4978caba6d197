# F1163: A standby streamed from a candidate with an abandoned timeline

A test of upgrades failed once. A disk from before the upgrade held the key, with other WAL under the live timeline's number.
Both other nodes were turned to it and streamed. That overwrote their last WAL file, confirmed commits included, and the winner never started again.

**Cause.** The gate looked only at the node's own data, and a stream writes its first file from the beginning. A first fix looked at the source as the gate opened, which did nothing for a gate that was open already.

**Fix.** [A member streams only from a primary](../streams-only-from-a-primary.md), and foreign data starts only as a standby. The guard's own fetches check the source's origin with every piece.

**Tests.** `upgrades::a_running_standby_keeps_its_wal_when_a_candidate_has_an_abandoned_timeline`, `upgrades::a_starting_node_streams_nothing_from_a_candidate_with_an_abandoned_timeline`,
and the explorer's `only_a_primary_is_streamed_from`.

**Cost.** A standby connects to a successor at its next try after the promotion, which is up to a second later.
