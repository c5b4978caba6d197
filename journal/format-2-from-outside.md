# Does format 2 hold when it is used by the manual?

Its authors had tested it mostly with rows built by hand. These runs used the released programs. The new one was an optimised development build, on a busy machine.

## Upgrades under load

Four edges followed the changelog's steps. Six users paid throughout: three third-party clients, and phones of 0.1.0, of the old release and of this one.
Four slow payments ran into each fence. Every payment was then retried, and again after expiry where that was set.

| From | Runs |
| --- | --- |
| 0.1.0 | SQLite with expiry, with and without a killed `migrate`. PostgreSQL with a gatherer, expiry and kills. Patroni |
| 0.2.0 | Three SQLite shards, also in mid-`spread` with expiry and kills. Three on PostgreSQL with expiry, and per user in mid-`spread`. Patroni |
| 0.3.0 | SQLite with `user` on a shared host. Three shards of each store, per user with expiry. PostgreSQL at two stages of a `spread`, and with kills and `ledger scope`. Two Patroni shards, per user |

Those 16 runs had 22,248 payments, and no read failed. Two more were cut by the script's time limit before their check, since a shut-out edge of 0.3.0 takes 70 s to stop.

- **Third parties' keys that 0.1.0 or 0.2.0 had already expired ran again.** They are not in the ledger, so no migration can help. The first such run failed on that, and later ones left those keys out.
- No other key ran twice. Two runs reported an unlisted doubt, which was the checker's handling of quotes.
- Ten million rows stopped payments for 0.42 s on SQLite and 0.50 s on PostgreSQL.
- Dumps of format 1 from before and after `join` and `spread` were restored in eight combinations. Two were refused, which was F507. No key ran twice.
- With real rows of 0.3.0, F506 ran 40 of 40 keys again before its fix, and none after it on either store. F508's fix refused on both.

## The audit

| Commit | Scenes, seed 401 | At once, on four cores | Result |
| --- | --- | --- | --- |
| 05f4e39 | All 40 | 3 | **Failed.** Every rule of correctness held, over 569,587 requests and 79,012 payments. 520 requests were late, and 5 failed in `upgrade-sqlite` |
| 376d293 | `hosts`, `steady`, `upgrade-sqlite` | 3 | Passed |
| 376d293 | `pressure`, `crowd` | 1 | **Failed** on 43 reads with `early-data: 1`, which the checker did not know. None of 76,952 was late |
| 376d293 | `steady`, for the changed checker | On shared cores | Passed, and caught all 39 seeded violations |

- **The late requests** were in `pressure` and `crowd`. Beside the six that the report showed, the phones had waited 2 s for a CPU. The audit asks for four cores a scene, and had a third of that.
- **The five failures** were all on phones of 0.1.0, and were truly not processed. They ended as a shut-out edge exited. Nothing was fixed, so the later pass is chance.
- **`hosts` had passed with nothing to judge.** The phones refused 33,367 of its 33,368 requests, since the certificate did not name their host. Now it does, and a scene fails unless a quarter of its requests are answered.
- The checker now takes the early mark on a read with no key and no body, and on nothing else. The same two records then passed.

## The full campaign, on four cores

| Part | Commit | Result |
| --- | --- | --- |
| 2, SQLite | eca576a, with the fixes of F507 and F540 | Passed: 85 faults and 42,426 payments |
| 6, PostgreSQL | 8a8be8c | Passed: 45 faults and 100,059 payments |
| 3, SQLite | 376d293 | Passed: 85 faults and 49,061 payments |

The other five have not run on format 2.

## The cache, pools and early data

| What | Load | Result |
| --- | --- | --- |
| The cache, with cut bodies, purges, writes and ranges | 20,963 requests in two runs | All right |
| A 304 with a shorter `vary` than its 200's | One case | Another caller got the body (F542, fixed) |
| A write on a cached route with a canary | One case | The other pool's response stayed (F544, fixed) |
| Pools that change, killed backends, and reloads of canaries | 40,446 writes in four runs | None ran twice unless its route deduplicates, and no such payment reached the canary |
| Early data, copied to both edges, with kills and drains | 3,004 requests and 35,964 copied datagrams | All answered rightly, and no write ran early. A GET with a method override does (F545) |

Both of the cache's faults came from reading its code for a guess. The random load found neither.

## What cannot be had

An edge cannot pay on an empty PostgreSQL database without `ledger init`. A mistyped URL looks the same, and would make a second ledger.
An exception for loopback was considered, but a local proxy can lead anywhere.
