# Power cuts, with format 2 and the new guard

## The question

Does a real power cut lose a confirmed payment, or keep a shard from coming back? Killing a process on one machine leaves its unsynced writes in the page cache, so no run there can
find a missing sync. The last such test ([losing a zone](losing-a-zone.md#power-cuts)) found two, and the guard and the ledger's format have both been rewritten since.

The smallest cluster for it has five machines: three ledger nodes, one for the edges, and one that keeps the backend and the phones' record and never fails.
