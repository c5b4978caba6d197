# What became of the bugs that were already on record?

The journal, the tests and the history of 0.2.0 knew of 56 faults, eight more from its checks (N), and 26 weakened promises (H).
Most of the verdicts below come from reading the code. Only a named test or figure was run.
An open entry that can be shown, and misses more than an aim of speed, is a [known issue](../docs/reference/known-issues.md) with a test. Entry 9 is R9 in `known-bugs/bugs.toml`, and so on, and has a journal entry of that name. Entries 7, 10, 25 and 40 are listed under the F numbers in their rows.

| Entry | Fault | State | Why |
| --- | --- | --- | --- |
| 1 | An early-answered payment's upload is cut by a drain | Fixed | F45. |
| 2, H15 | A restore of every node loses commits unnoticed | No fix | A store that is rolled back with all its witnesses equals one that was never used since. [Proof](ledger-limits-of-three-nodes.md). |
| 3 | Two old disks lose a commit | No fix | They can be both copies. A third copy would stop payments whenever one node is down. The same entry. |
| 4 | `backend_reads_body_first` runs twice if a handler acts on the head | No fix | Such a handler and a server that closes first both show a held body and a reset. It is the operator's word, and off by default. |
| 5 | Patroni without our hooks loses commits | No fix | The edge has no say in another deployment's failover. |
| 6 | A key in quotes runs again at an edge of 0.1.0 | Open | [Claiming the quoted form too](bugs/bug-R6-key-in-quotes-at-an-old-edge.md) was tried, and undone. Forms with parameters cannot be closed, as 0.1.0 takes endlessly many. |
| 7 | A third party's key runs again after it expires | Fixed in part | It is now refused for 30 days more. The rest is listed as F31, and has no fix: a ledger of finite size forgets some key, and nothing in such a retry shows its age. |
| 8 | A standby with no slot is unseen while away | No fix | Its primary looks like a lone server. The default of `synchronous_standby_names` no longer matters. |
| 9 | A kill loses the last log lines | Open | No payment's state is in the log alone. Waiting for the log would hang the edge. |
| 10, 11 | A stranger gets a stored response | Fixed in part | F47, F270 and F307. Records of earlier releases keep what F47 shows cannot be mended, and that is listed. |
| 12 | Sizes of compact blocks show how near two numbers are | Fixed | [R12](bugs/bug-R12-sizes-show-how-near-numbers-are.md), for up to 8 bytes a request. |
| 13 | With edges, origins are not checked; HTTP/2's never-index bit is lost | Fixed in part | [R13](bugs/bug-R13-never-index-and-origins.md). The bit is passed on. Checking origins would break the deployments that 0.2.0 describes. |
| 14 | Departures from QUIC's security rules | Fixed in part | [Two of four](bugs/bug-R14-quic-security-departures.md). Timing by a packet number's length is open. Ending the reuse of an ID lost requests, and was undone (F335). |
| 15 | Under pressure the largest connections are closed; a hostile peer grows the record of sent packets | Open in part | The first is how the budget is kept. The second is charged, but can pass `connection_memory`, and [the fix cost honest phones more](bugs/bug-R15-record-of-sent-packets.md). |
| 16 | A cut-off primary serves old rows to other programs | No fix | It cannot know. The ledger answers nothing from it. |
| 17, H7, N2 | Late deadlines, and healthy backends ejected | Fixed in part | F297, F298, and the edge's own pause. A backend with no CPU for 0.3 s looks like a frozen one. [Starvation is now measured](loosened-tests.md). |
| 18 | A new primary once restarted | Open | Not reproduced. It cost 4 s and lost nothing. |
| 19, 27, 29, 30, 36, 47, N4, H9, H10, H21, H23 | Pauses, shed load and shares of a link that miss an aim | Open | Aims of speed. Nothing is lost or answered wrongly. |
| 20, H16 | A shard waits if its primary is lost while a standby restarts | No fix | Leading would lose a payment with one old disk. It logs for whom it waits. |
| 21, H24 | curl 8.14 can hang | Open, in curl | It never sends its inserts, and hangs behind nginx too. One lost packet of the handshake is enough to hang a second request. curl 8.23 did not in 4,000 runs. |
| 22, 23, 24, 34, 49 | Failures that were never explained | Open | Not reproduced or traced. Chromium had no failed fetch in 174 runs at 8% loss. |
| 25, H1, H2, H13 | A restart or a reset leaves doubts over HTTP/1.1 | No fix | A stopping server's reset looks like a crash after charging (F116). The doubt is true, and nothing runs twice. |
| 26 | A claim that was never sent is left in doubt | No fix | Its row is the same as that of one that was. A moving slot's need of its old shard is open. By reading, it only costs 503s while that shard is down: the wait is bounded, and a loss there refuses the slot's keys too. |
| 28 | Writes use up the edge's ports | Fixed | A spent connection is reset. After 500 POSTs the edge held at most one port. Backends that close first were not measured. |
| 31, 32, H3, N8 | Requests fail on crawling links, or wait up to 30 s in a silence | Open | Each ends with a true outcome. A stall cannot be told from a dead edge until something answers. |
| 33, H8 | A begun response or an event stream fails with its edge | No fix | Going on from another response would splice two. The app gets an error. |
| 35 | A policed upload never moves to TCP | Open | Not attempted. |
| 37, H22 | A ride with no `priority` can be taken for a tile | Fixed in part | It reproduced, and is fixed for payments and requests with a `priority`. An unmarked read can still wait behind about 1,000 unread responses, and a large response behind a full window (F472). |
| 38, N1, H12 | An unmarked payment can end with no handle | Open | Only at a server that the app has not named as an edge, or after its routes change. The request was refused unrun, and nothing runs twice. |
| 39, H17 | An edge that freezes in a SQLite commit stops the others; a worker's panic aborts | Open | No other process can take that lock safely. We know of no input that causes such a panic. |
| 40 | The OkHttp interceptor gives wrong answers, and uses reflection | Fixed in part | F84 and F87. The reflection stays, and R8 was never run. |
| 41, H6 | A loss delays other streams over TCP and in the handshake | Open | TCP has one stream. F178 narrowed the rest. |
| 42, H5, N5 | Standard blocks miss 10% | No fix, for five apps of six | [Their floors](bugs/bug-R42-standard-blocks-floor.md) are 10.1 to 64.7%. Food delivery is open, at 11.4% against 8.0%. The flood gave 9.1%. |
| 43, 44, 46 | Pinned entries after 255 cancellations, rejected heads, other departures from QUIC | Open | None loses data or hangs. |
| 45, 52 to 56, N3 | What was never tested | Open | [The audit](loosened-tests.md) covers more. Still no phone, power cut, managed PostgreSQL or new fuzzing. |
| 48, 50, 51 | Flaky and repeated tests | Fixed in part | No test repeats now, and 51 was SIGHUP. Simulated tests still tip when packet counts change. |
| N6, N7 | ALPN `http/1.0` is refused; `expect` is not documented | Fixed | `framing`, and docs/edge.md. |
| H4 | A suspended app gets up to 2 s past its deadline | Kept | Without it an answer that has arrived would end as unknown. |
| H11 | A connection may hold over 1 MiB | No bug | `connection_memory` is the bound. |
| H14 | The audit did not match doubts to faults | Fixed | `doubts_have_causes`. |
| H18 | A connection keeps its `synchronous_commit` | No bug | It sets a safe level itself. |
| H19 | A new handle can be too old | Fixed | F279. |
| H20 | Following a change of rate has no bound | Fixed | The test has its bounds again. |
| H25 | Headers reach backends unchanged | Holds | The promise is in the manual again. |
| H26 | Conditions on the operator | No fix | Deleting a killed edge's `-wal` is a restore, as in 2. |
