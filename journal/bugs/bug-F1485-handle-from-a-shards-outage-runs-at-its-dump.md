# F1485: A handle from a shard's outage ran at that shard and at its restored dump

The outside test of F1166's fix found it. An edge started while shard 1 was down, and its handles then ran at both.

**Cause.** Their readings have zeros for that shard, and zeros never counted as older than the copy.

**Fix.** A copy also notes when it was first opened. If a reading says nothing of it, it runs an absent key only under a later stamp. That stamp may be by another shard's clock, which ran on during the outage. So the note is by the later of the copy's clock and its machine's, and the stamp must be an hour past that.

To refuse such readings for good needs no clock, but was not built. Readings also have zeros for up to a second after each change of the charter, so every `spread` of a ledger that was once restored would end handles.

**What is left** is part of F1166. Such a handle still runs at both if it is given out over an hour after the restore, with the original still in use. A copy that lacked the newest charter skipped the check until F1621's fix.

**Test.** `dumps::a_restored_dump_refuses_earlier_handles_from_an_edge_that_had_not_reached_its_shard`.

**Cost.** New handles with such a reading get 412 at a restored shard for an hour, and longer by as much as the ledger's clock has stood still.
