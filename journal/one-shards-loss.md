# One shard's loss stays that shard's

**The problem.** The ledger's identity is all its shards' identities together. So replacing one shard gave 412 for good to the unpaid handles of every other, although those had said during the outage that the handles had not run. And `ledger list` failed as a whole while one shard was down, as edges went on leaving doubts on the others.

| Option | Why not |
| --- | --- |
| A stamp with an identity for each shard | It changes the wire and every stored handle, and slots move. |
| Judge by readings alone | A reading shows that a shard has one batch. It does not show that it has lost nothing since. |
| **The charter lists former identities, each with the slots lost since** | Chosen. It is a tail of the charter, at most 32 entries of 128 bytes of slots. A command of 0.5.0 drops it, which only refuses more. |

Every sign of a loss now ends in `shards/vouching.rs`, which gives the rules one value for a stamp.

**The hard case.** A shard is rolled back with no sign, its slots are spread, and only then is the loss found. The keys are then missing on a shard that lost nothing. One identity for the whole ledger had covered that by accident.
Counting every slot that the shard ever held would strand all handles of a ledger that grew from one shard. So a restore also counts for later shards only for a retention after slots last moved. A replaced shard and a copy do not, since the first was whole when its slots left, and the second is found before any can.

The model finds a second run without either rule of the list (`LostSlots`, `LaterLoss`).

**The commands** open the shards that answer and are in their places. A key on another gives that shard's error, and never "not in the ledger". `list` exits with 1, so that no script takes a short list for a whole one.
