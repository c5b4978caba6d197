# F1135: After an announced loss of one shard, all refused prepared payments

The outside test of the ledger's fixes found it. No release has it.

**Cause.** A running edge found the same loss afterwards and changed the identity again, so the loss passed for unannounced.

**Fix.** A command puts its charter's version into the seat's term, which 0.4.0 only compares. While that charter is the newest, the loss counts as announced.

**Cost.** A second rollback of that shard before the next command counts only there. Such an identity has 20 random bits beside its time.

**Test.** `witnesses::an_announced_loss_that_an_edge_finds_again_stays_on_its_shard`.
