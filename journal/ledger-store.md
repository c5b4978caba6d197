# The ledger's store: compare-and-swap, and one row for each process

Superseded by [ledger-format-2.md](ledger-format-2.md) for the tables.

## The problem

The rules for a key had to be written once for SQLite and PostgreSQL, and hold through five faults that an
ordinary table of keys does not cover:

1. A claim's commit is sent and the connection drops. The edge never forwarded, so the key should be freed. But a
   release on a new connection can find nothing, and the claim can arrive after it.
2. PostgreSQL shows a commit that never reached the standby, after a restart or a cancelled wait. A replay of that
   row confirms a payment that a failover then forgets.
3. A deposed primary goes on answering reads: "absent", for a key that its successor has run.
4. A restore, or a failover that loses commits, makes old keys look new.
5. A retry has to tell a live claim from a dead one.

## Options

| Fault | Considered | Why not |
| --- | --- | --- |
| 1 | Terminate the old backend before releasing | Needs the old server to be reachable, and itself exposes unreplicated rows |
| 1 | A tombstone for each released claim | A second kind of expiry |
| 2, 3 | Take a transaction ID in every read | Not enough. `RecordTransactionCommit` waits for the standby only if the transaction also wrote WAL |
| 2, 3 | `pg_logical_emit_message` in every read | Would do, and solves nothing else |
| 4 | Remember the highest LSN seen | A restored server soon passes it again |
| 5 | A lease on each claim | Must outlast the slowest backend, so a dead edge's claims look alive for that long |

None of these was built. One write covers all five: every batch raises a sequence number in its sender's row of
`sessions`. It is WAL, so the commit waits for the standby (2, 3). A lower number is refused (1). A number below
the sender's last confirmed one proves a rollback (4). Its time is a heartbeat (5). The price is that a process has
one batch in flight, which one connection implies anyway, and a hot row that a long snapshot would bloat.

The rollback check was meant for careless restores. Its first catch was a real loss: see ledger-failover.md.

## Rules in Rust, not in SQL

The stores hold opaque records and know six conditional writes. The check of identity and age looked as if it had
to be SQL, since it belongs in the claim's transaction. Instead the transaction returns the ledger's state, and Rust
judges it and takes the claim back if need be. Nothing has been forwarded by then.

## Two tables

With one table, listing claims in doubt needs an index on the state, which turns every completion into an update
of all indexes, or a scan of 432 million rows. With `claims` apart, `settled` is only appended to and removed
from, and holds nothing that only an operator wants. Uniqueness across the two rests on an order: insert the claim
first, which waits for a settlement in progress, and then look in `settled`.

## Time

The first API had the phone send a retry's age. A phone whose clock is set back understates it, and an expired key
would run twice. The ledger's own clock, echoed by the phone, needs no trust in any other. Capping each step of that
clock at 2 s guards expiry against jumps. Heartbeats are timed by the same clock, so a 25 s failover counts as 2 s
and puts no live claim in doubt.

## Secrets

Hashing credentials is not enough. Responses hold cookies and tokens, and a plain hash of a small body can be
searched for card numbers. One key for the whole ledger would have to be distributed and rotated. A key for each
record, masked by the caller's own proofs, needs neither, and costs about 55 bytes more than two hashes would.

## Do the tests bite?

Five guards were removed together: the fence, the rollback check, the check for warnings, the identity check after
a claim, and the refusal to free a live process's claim. The one test written for each failed.
