# Larkwire 0.5.0 (23a23d1e): the 25 rank-1 bugs

Made by a model. 0.6.0 chose otherwise for D1's end marks and for D2. [worst-bugs.patch](worst-bugs.patch) has the prototypes.

15 have a real fix (a), 5 are legacy (b), and 5 are impossible or another program's fault (c).
Most of the journal's proofs are sound, but they assume that no feature may be narrowed and no backend asked for anything.

Evidence: **R** reproduced on real programs. **T** its expected-to-fail test was run. **P** the fix was prototyped. **-** reading only.

| Bug | Class | Evidence | What ends it |
|---|---|---|---|
| F1306 | a | R T P | D1. Real nginx with `backup`: 2 charges, and the app saw 201 |
| F1200 | a | T P | D1. Real HAProxy 2.6.12 did not show it at the edge in 120 tries |
| J47 | a | T P | D1. Only a mock shows it |
| F1305 | a | - | D1 for the repeat, D3 for the order |
| F933 | a | T | D2 |
| F1541 | a | R (0.4.0 forms) | D2. The old-release policy removes only half of it |
| F1202 | a | R T | D3 |
| F909 | a | R | D3. Needs the backend |
| F1166 | a | R T P (SQLite) | D4 |
| F935 | a | T P | Do not claim delivery that is unproven |
| F999 | a | - | Bind the outcome to its handle |
| F1527 | a | - | Freeze a task's cookies |
| F1448 | a | - | Keep the app's `Host` at the fallback |
| F1585 | a | R T | Encrypt under a fleet key |
| F1615 | a | T | Store gRPC's status |
| F904 | b | R | Refuse old phones. Their keyless PUTs remain |
| F1378 | b | R | Refuse take-overs with 0.4.0 |
| F1351 | b | R | Shut 0.4.0 out of the ledger |
| F1321 | b | R T | Expires after one retention, but for one clause |
| F959 | b | R | The data is gone. A note in the migration |
| F1165 | c | R T | Impossible |
| J105 | c | - | Impossible |
| J82 | c | T | Impossible, but worse than OkHttp |
| F1022 | c | stock client | The app's fault |
| F1201 | c | R T | The proxy's fault |

## (a) Designs, in the order to build them

**D1. Writes need TLS pass-through.** In `client/call/mod.rs::attempt`, a write for a named edge ends as not processed unless
`link.peer_is_larkwire()`. The edge refuses proxied writes that carry `larkwire-end`, which covers apps that name no edge (not prototyped).
The 9-line prototype ended the F1200 and J47 tests' bugs and refused F1306's payment before it left. 29 of 572 edge tests changed, all in `relays.rs`.
It costs writes behind ALB, a CDN or nginx, where Larkwire's transport is lost anyway. It lets `strangers.rs`, `larkwire-once` and the holding
of payments in `ends.rs` go. Keep the end marks while reads may cross a proxy, or F1122 returns.

**D2. No cache entry depends on a write's timing.** A cached route either refuses writes (405) or revalidates every hit. `max-age` and purge are the only promises.
With two healthy edges, a POST through A left B serving the old body, and nginx's cache kept it too.
So today's machinery protects 1 edge of 400. Delete the unsettled bars, the lists of open writes and the leases
(most of `cache/{write,lease,bequest}.rs` and `succession/kin.rs`). The old edge stops serving hits when it yields, and purges go to the new one.
It costs a conditional request for each read of a writable URL. It also ends F1378, F1164, F1642, F1690 and F1672's stall.

**D3. The backend confirms.** In `payments/trip.rs`, store a response only if it echoes the key, or the route states `backend_is_direct`. Otherwise it is a doubt.
A payment route must state one of the two. That also ends F1570. In `client/latest.rs`, send a rising order number, which today never leaves the phone.
Promise order only where the backend compares and echoes it. Elsewhere a name only drops stale values. It costs a line or two in each backend.
Without the backend's help, F909 is impossible.

**D4. A copy fails closed.** The SQLite edge logs "the ledger's file is a copy", and then charges the key again. One statement in `sqlite/home.rs` sets `is_lost`,
and ended that test's bug. Two of 180 tests, which assert that copies pay, changed. `--accept-loss` after it was not tried.
On PostgreSQL (reading only), keep the servers' addresses in the charter, and take no payment at a new address or a detected dump until the operator states that the original is stopped.
It costs one command for each move, and one spelling of the address for all edges. A clone at the same address remains, as F1165.

- **F935.** The edge says `larkwire-upload: over` while an HTTP/2 response is open, and later resets it. Withhold that header (`backend/relay.rs`, `proxy/finish.rs`).
  The client then already waits for the end. The prototype turned 200 into unknown, and broke none of 572 tests. It costs buffering of undeclared long answers to writes.
  The reset stays, so the two `should_panic` tests must be rewritten. Third-party clients see a failed response.
- **F999.** Make `NotProcessed` name its handle, and have apps ask `outcomeOf(handle)`, so a foreign failure reads as unknown. Retrofit apps hold the handle as a tag.
  It changes the API, and deletes `Unguarded.java`.
- **F1527.** In `Exchange.swift`, fix a task's cookies at its first send, and change them only by its own responses. The developers built this and saw it pass,
  and dropped it because it widens rank-3 F1154. It costs an occasional stale session.
- **F1448.** Have `Fallback.java` send the app's own `Host`, and delete its rewriting of domains. The fallback must accept that name.
- **F1585.** Encrypt operators' responses under a key file that edges and the CLI share. It works for old doubts too. It costs one setting, and 0.5.0 edges cannot read those receipts.
- **F1615.** Append gRPC's status to `SettledRecord`, whose tail may grow, and replay it as trailers only. About 30 lines.

## (b) The policy alone fixes none

A 0.4.0 edge paid on a ledger that 0.5.0 made, and took over from a 0.5.0 edge. Both have ledger format 2 and take-over version 1,
so raising either shuts out 0.5.0 too. No release sends its version. Add one now.

What each release's phone shows behind nginx:

| Release | POST | PUT | Payment |
|---|---|---|---|
| 0.1.0 | stamp query, then secret and stamp | nothing | no `wary` |
| 0.2.0, 0.3.0 | `key` query first | nothing | no `wary` |
| 0.4.0 | nothing | nothing | no `wary` |
| 0.5.0 | `larkwire-end` | `larkwire-end` | `wary`, `reading`, `end` |

- **F904.** Refuse an unnamed peer's stamped payment that lacks `larkwire-wary`, and every `key` query, as `client_too_old`. Old keyless PUTs, and 0.4.0's POSTs,
  look like a third party's and remain. By reading, a direct 0.4.0 phone cannot be told from 0.5.0 reliably.
- **F1378.** An heir refuses an offer with an empty `always_reports`. An elder yields only after the tie note that 0.5.0 sends before `Ready`.
- **F1351.** Have the store refuse runs that lack the mark `0x4c35` (one 0.4.0 run in 65,536 has it by chance, and `spread` writes an unmarked run on purpose).
  Then wait one retention, or refuse earlier own-key handles whose key another user has.
- **F1321.** Old rows expire. The clause about a changed `user` is today's code: `rules.rs::replay` should withhold when a record's owner is named another way.
- **F959.** Nothing can be migrated. Have `migrate` say so. By the changelog, 0.3.0 also forgot keys, which the entry omits.

## (c)

- **F1165.** In one run a key is paid, and the store and all witnesses are restored. In the other the machine was off, and the first attempt never came.
  Shrink: after an unclean end with a long gap in the ledger's clock, refuse undated keys until an operator confirms. A backup of a live ledger has both signs.
  Next, sign the readings, so that any returning phone is a witness.
- **J105.** The last commit never happened, or both its disks went back. All disks and etcd match. Any majority system shares it. Merge it into F1165.
  Shrink: after a cold election, wait for the last edges to check in.
- **J82.** An app that repeats its path and a stranger who guesses it give the encoder the same fields. The first must be cheap for the promise of 10%, so the second is.
  OkHttp never indexes `:path`, so it lacks this for paths. Shrink: a flag that sends a request with untrusted input as literals.
- **F1022.** A whole source and one that swallows its failure give the same bytes and the same end. Python's stock client did the same. Shrink: require a length or an explicit opt-out.
- **F1201.** curl took a cut body for whole through both proxies from a plain Node server too. Shrink: refuse unsized responses to HTTP/1.0, which `marking.rs` already detects.

## Code only for 0.1.0 to 0.4.0 (lines are estimates)

| Area | Where | Lines |
|---|---|---|
| Wire | `Hearsay` in `runtime/src/relays.rs` and `server/src/{exchange,tcp/connection}.rs`; `is_credulous`, `steers_keys`, `keep_key`, `takes_stale_for_unsent` in the edge; `payment/key_rule.rs` and `Query::Key`; `TELL`; the reason in the body (`client/retry.rs`); knowing a peer by its settings (`h3`) | 300 |
| Take-over | `always_reports`, `unheard`, `purge_at`, `purge_all` in `succession/`; `ledger/src/witness/pulse.rs` | 200 |
| Ledger | `larkwire-gather/6` and `reads_runs`; `has_announced_undated`; the live drain in `format1/` | 120 |
| After F1351's step | `lookup/search.rs`, `shards/searches.rs`, `has_unnoted_row`, most of `LastUnnoted` (`reconcile` reads it too) | 230 |
| Patroni | `larkwire_guard/upgrade.py`, `larkwire-controldata`, `ledger/cluster/upgrade.py`. Only if a dump and restore replaces it | 260 |
| Tests | `take_over/rollbacks.rs`, half of `take_over/ledgers.rs`, `cli/tests/it/migration/` (replace with fixtures), `ledger/tests/it/upgrades.rs`, the explorer's `UPGRADE`, `bench/ledger/{migrate,upgrade}.py`, `interop/test_released.py` (aim it at 0.5.0), the audit's three upgrade scenes; single tests in `relays.rs` (358, 400), `ordinary_posts.rs` (90), `witnesses.rs` (623), `other_servers.rs` (201), lab's `http3.rs` (358) and `retries.rs` (109) | 1,700 |

CI: drop `upgrades`, and cut `build-released` to 0.5.0. Freeze each release's ledger, handles and saved state as fixtures first.

Docs, by line: protocol 160, 171, 179, 197, 227; edge 117; ledger 112, 118, 131; operations 84; backends 22; client 81; guarantees 41; security 24; postgresql 106-112; README 62.

Keep: the rest of `format1/`, `or_default`, the loaders of handles and saved state, `OF_THE_NETWORK`'s proof, and the client's `larkwire-wary`.

- Vanish (11): F543, F1125, F1437, F1410, F1525, F1380, F1576, F1181, F630, F1642, and F1278 if migration is offline.
- Shrink: F1042, F1162, F1425, F1560, F1640.
- Stay, as stored data: F961, F1276, F1277, F1478, J17.

## The other 102 bugs of rank 2 and 3

| Kind | Bugs | One change |
|---|---|---|
| The edge guesses what backends do (19) | F936 F650 F651 F1197 F1210 F1270 F1271 F1272 F1273 F1570 F1655 F965 F964 F1042 F1043 F1470 F1211 F1212 F1500 | Require a stated contract: health path, framing, echo, streams, caller headers, and a lookup by key that settles doubts |
| Freed and per-user keys (17) | F961 F1276 F1277 F1279 F1195 F1265 F1266 F1347 F1478 F1560 F1562 F1640 F1641 F1645 F1422 F1425 F1312 | Never revive a key. Record "did not run" as final, and give handles only drawn keys |
| Emulating OkHttp and URLSession (10) | F1003 F1004 F1006 F1385 F1523 F1167 F1154 F1446 F1691 F1155 | Payments get their own API, and the interceptor only transports |
| A keyless write loses its connection (9) | F131 F369 F577 F1074 F1079 F1115 F1255 F1274 F1588 | An ID in the edge's memory for each write, to re-attach by |
| Chains of take-overs (9) | F1221 F1575 F1577 F1672 F1674 F1690 F1164 F1220 F1285 | Two generations, no way back, and a supervisor holds the sockets |
| A proxy in front (3) | J10 F1203 F1487 | D1 |
| Guards and upkeep (11) | J87 F1586 F1283 F1109 F1681 F1231 R39 J17 R9 J54 F1280 | None ends all. Count limits by address or user |
| Link tuning (24) | R37 R21 F1121 F1275 F1084 F1085 R15 F1161 F1162 F1281 F1282 F1284 F1286 F1287 F1288 F1289 F1290 F1291 F1080 F1390 F1391 F1392 F1393 F1367 | None. Most are measured limits, for the performance page |

Hit most often (judgement, with no field data): F1570, F1003, F1385, F964, F1274, F1273, F1079, F1121, F1212/F1500, F1080.

## Wrong ranks

- **J87 is rank 1.** With a limit of 3 an hour and the default `by`, 50 of 50 requests on new connections passed.
- **F1084 and F1085 are rank 1** by the README's own heading ("breaks a main promise"): they break two of the brief's promises in standard mode.
- **F964 and F1276 are borderline.** A paid payment's retry gets 403, which a third-party client may take for a failure.
- F1022, J82 and F1321 could be stated limits.

## What was run

- The cases of F904, F909, F959, F1202, F1321, F1351, F1378, F1541, F964 and F1276, which all showed their bug, and 21 expected-to-fail Rust tests.
- Experiments with nginx 1.22.1, HAProxy 2.6.12, Node 20 and curl. F935's loss did not show with a Node backend, but the edge's false `over` did.
- The prototypes, switched by `LW_DIRECT`, `LW_OVER` and `LW_COPY`, against the edge's and the ledger's `it` suites, without their ignored tests.
- Not run: Kotlin and Swift cases, the cases of F1022 and F1305, and J105's explorer. All other designs are reading only.
