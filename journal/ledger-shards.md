# A ledger that grows and fails in parts

Superseded by [ledger-format-2.md](ledger-format-2.md) for clocks, maps, restores and earlier releases. Steering still holds.

With one primary, nobody could pay for 22 to 28 s when it failed, and Patroni's lease cannot be shorter than 20 s. With shards, a client that draws its own key can draw
one that lands elsewhere. The hard parts were what is already released: edges that know one store, and clients and stored handles that hold one stamp.

## Steering

Three plain PostgreSQL servers, three edges, 400 phones on `city`, 200 payments a second for 30 s, and one server stopped for 20 s. Debug build, on a busy machine. No payment
failed, ran twice or was left in doubt.

| Fault, and whose keys | p50, ms | p99, ms | Longest wait, ms | Longest time with no payment, ms |
| --- | --- | --- | --- | --- |
| Paused, the client's (three runs) | 142 to 145 | 331 to 345 | 807 | 253 |
| Killed, the client's (three runs) | 143 to 148 | 296 to 323 | 821 | 57 |
| Paused, the app's | 160 | 20,720 | 23,144 | 65 |

A payment that is between its claim and its response when the shard stops has to wait for it. This backend answered at once, so none was.

The refusal lists the slots that work, in 171 characters. Drawing blindly needs no hash in the client, but with one shard of three down, 1 in 81 would miss four times. A limit of 500 ms on
every claim would make a slow ledger refuse all of an app's keys, so only a client that says it can draw again is refused early. A prepared handle cannot be drawn again, so `prepare` asks first,
which costs a round trip. If an edge dies before a stuck shard has taken back a refused claim, that key is in doubt although it never ran.

A count of runs for each key cannot see a steered payment that ran under both keys. The checker now counts runs against calls as well, which also catches a hedge or a replay of a POST with no key.

## One stamp

| Option | Why not |
| --- | --- |
| A stamp for each shard | A 0.1.0 client holds one, and its prepared payments would be refused on every other shard. |
| The earliest of the shards' clocks | An edge that starts while a shard is down has no stamp, and a long outage ages every new stamp. |
| One identity, and a barrier in time after a loss | The barrier is wrong when all shards are restored, as their clocks go back too. |
| **The XOR of the identities, and the latest clock less some slack** | Chosen. |

A claim is checked with its own shard's identity from its own transaction, and the others' as last known, so stale knowledge can only refuse. A salt keeps the identity when a shard joins.
A shard grants a key only once its clock has reached the stamp, so a key is never dated before its stamp, and expiry stays safe. A shard that was down runs at double speed until it has caught
up. A jump would be simpler, but makes every running claim look abandoned for a moment.

## Moving slots

| Option | Cost |
| --- | --- |
| Freeze a slot, copy it, open it | Its keys wait for the slowest running payment, and for ever behind a doubt. |
| Never copy; look on the old shard until its keys expire | For a day every payment still needs the first shard. |
| **Look on the old shard until the copy is done** | A slot with a doubt goes on looking back, and steering avoids it when either shard is down. |

Copying is a claim and a settlement in one batch, so the stores needed no new operation. Spreading 550,000 keys from one PostgreSQL to three took 43 s, or 8,500 copied keys a second, under 500 payments a second of which none failed.
At that rate 100 million keys take two hours. That size has not been run.

Three races shaped it, and were found by reasoning:

- A claim can be uncommitted while the map changes. Writing the map locks the claims table, and each batch reads the version last.
- Reading a key and the version in one batch proves nothing, as the key is read first. An edge looks on the old shard only after it has *earlier* seen that shard let go.
- An edge claims on the new shard while it looks on the old, and its short-lived claim can make the copy of that very key fail. The slot then waits for another pass.

With the version check taken out, or the look back, `a_ledger_grows_under_load_and_grants_no_key_twice` grants a key twice.

## Edges of 0.1.0

They check the format only when they connect, so a new format number stops nothing. Having new edges claim on the first shard as well would keep them working, and would keep the single point of failure.
Refusing them only the moved slots cannot be done cleanly on SQLite, and they would answer "absent" for keys that ran elsewhere. So triggers refuse first their new claims and, once their payments have ended, every batch.

We ran the 0.1.0 binary as an edge, a fleet and a holder of stored handles through a growth under load, on SQLite and on PostgreSQL, with the same keys sent to old, outdated and new edges. Of 1,061 and 1,114 keys none ran twice or fell
into doubt, and every old handle was replayed.

The shards' locations stay in each edge's settings. In the map they would spare a restart, but put passwords and certificate paths into the database, and make an edge's start depend on one shard.

## Settling in bulk

"Whatever the backend's export lacks did not run" is wrong for a doubt that arose after the export, or whose paused edge sent it later. A time window cannot tell, since nothing records when an edge died. So
`reconcile` takes the listing from before the export, and frees only the same claims, if their edges had ended by then.
