# F1163: A standby streamed from a candidate with an abandoned timeline

A test of upgrades failed once. A disk from before the upgrade held the key, with other WAL under the live timeline's number.
Both other nodes were turned to it and streamed. That overwrote their last WAL file, confirmed commits included, and the winner never started again.

**Cause.** The gate looked only at the node's own data, and a stream writes its first file from the beginning.

**Fix.** `gate.py` opens only while the server is turned to the holder of the key, and that one's data is native. It costs one query.

**Test.** `upgrades::a_starting_node_streams_nothing_from_a_candidate_with_an_abandoned_timeline`.

**Left.** A gate that is open already stays so when such a disk takes the key, and `launch.py` does not ask.
`upgrades::a_running_standby_keeps_its_wal_when_a_candidate_has_an_abandoned_timeline` shows the first on a real cluster, and is expected to panic: WAL that the standby had replayed changes on its disk. The second is known only by reading.
