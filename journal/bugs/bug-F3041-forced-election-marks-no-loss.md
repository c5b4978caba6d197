# F3041: a forced election marked no loss

**Found by** the outside test of the project's recorded limits.

**How it showed.** An operator forced an election. An edge that had seen none of the lost commits ran a paid key again, before `identity --change` could connect.

**Cause.** The guard knew that it led without proof, and told only its log.

**Fix.** The forced election writes a key in etcd, in the transaction that reserves its timeline. While that key is there, a primary stays read-only. It gives each ledger on the server a new identity, waits until a standby has replayed that, and removes the key. A file in the data folder would not have reached a successor.

**Cost.** After a forced election that lost nothing, third parties' keys still wait for the recovery.

**Test.** `a_forced_election_declares_its_loss_before_any_edge_can_pay` in `crates/ledger/tests/it/old_disks.rs`.
