# F3408: an edge that returned within 3 s declared an accepted loss again

**Found by** the outside test of the restores' fixes.

**How it showed.** A script replaced a shard and accepted the loss in under 3 s. The edge that woke made every shard refuse third parties' keys.

**Cause.** An edge looks for an announcement only after 3 s with no commit, and nothing made a recovery last so long.

**Fix.** `--accept-loss` waits 3 s if the loss was announced less than 3 s ago.

**Cost.** That wait, which only a script meets.

**Test.** `an_edge_that_is_away_during_a_quick_recovery_declares_no_new_loss` in `crates/cli/tests/it/import.rs`.
