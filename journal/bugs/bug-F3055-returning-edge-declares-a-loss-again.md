# F3055: a returning edge declared an accepted loss again

**Found by** the outside test of the project's recorded limits.

**How it showed.** An edge was paused while a shard was replaced. When it woke, every shard refused third parties' keys again.

**Cause.** Its first batch found its last one missing, and the store declared a loss in the same transaction.

**Fix.** After 3 s with no commit, an edge first reads the store's charter, under a run of its own. If the shard's term has changed, by an announcement that is later than the edge's last commit, it starts a new run. Otherwise the store declares the loss as before.

**Cost.** One more round trip after an outage. A recovery must outlast those 3 s (F3408). The databases' clocks decide which came first, as they do for witnesses.

**Test.** `a_returning_edge_declares_no_loss_that_was_announced_after_its_last_commit` in `crates/ledger/tests/it/restores.rs`.
