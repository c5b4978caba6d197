# Larkwire 0.5.0: design review

Made by a model, at 23a23d1e. Nothing was built or run. 0.6.0 chose otherwise for A, B and E. Paths are under `crates/` unless they say otherwise.

- **Counted:** lines, fields, constants, commits and words.
- **Model-labelled:** the area of each bug, from its title. Open bugs were matched by keyword.
- **Judgement:** every redesign, every "lines removed", and the share of bugs that a simulation would find.
- **Read closely:** the edge's proxy, payments, backend call and take-over; the client's call; the ledger's lookup and records; most of the manual.
  **Only sampled:** the navigator, the cache's store, the Java binding, the ledger's model. **Not read:** QUIC, QPACK, Swift, the guard's code.

## Verdict

The crates stand in the right order, and the protocol core is quiet. The trouble is in five places that promise more than they can know.
They hold **152 of the 228 bugs** that the journal numbers from F1100, the last round's own finds. Testers were aimed at recent fixes, so that share is partly a result of where they looked.

| Place | New bugs | Open (rank 1) | Size now | Net lines to remove |
| --- | --- | --- | --- | --- |
| Ledger: freeing, restores, copies | 38 | 14 (2) | lookup 851, operator 859, reconcile 991 | 800 |
| Ledger: a handle under several logins | 22 | 10 (2) | 415 of lookup | 400 |
| OkHttp and URLSession | 34 | 14 (4), all bindings | 4,261 and 1,067 | 700 |
| An HTTP proxy before the edge | 31 | 9 (6) | 706 in six files, and branches in about 20 | 900 |
| Take-over, with the cache's writes | 27 | 18 (3) | 2,382 | 1,400 |

The column "Open" overlaps. With the 29 bugs that name an old release or the migration, its union is 72 of 138, and 17 of the 25 of rank 1.
Not all of those would close: F959, F1165 and F1166 stay whatever is done.

The round was to end with fewer lines. All Rust went from 160,169 to 181,422 lines. Sources of qpack, quic and h3 gained 374 net, the edge's 3,406 and the ledger's 3,373.
Of the 175,000 lines in `crates/`, about 96,000 are the product, 14,000 the lab, and the rest tests.

### What breeds the regressions

1. **A fix infers a fact that nobody stated:** whether there is a proxy, whose handle this is, whether a ledger is a copy, whether `proceed` is a retry. Each inference has a next counter-example.
   The journal's own causes show chains: F1301 → F1309 → F1411 → F1492; F1541 → F1670 → F1690; F1479 → F1620.
   42 of the 228 name another bug in their cause. That is a floor, and I did not check the figure of one half.
2. **The format was frozen.** The last design said to keep `FORMAT` 2 and add only what 0.4.0 ignores. So notes about logins and freeings pose as settled payments in the results table,
   and 11 fields hang off records' ends through `or_default`, which also turns a damaged tail into a default. Allow one format change now.
3. **New rules went beside the pure core and its simulation.** `ledger/src/lib.rs` says that `rules.rs` alone decides what a row means. That is no longer so: `lookup` went from 293 to 851 lines of decisions mixed with I/O.
   The seeded model has **one user, "ann", and an empty reading** (`model/mod.rs:84,87`). None of its 23 safeguards is in `logins.rs` or `readings.rs`.
4. **Invariants are prose.** The product has 56 assertions in 96,000 lines. The ledger has one.

## 1. The structure

- **Whole:** seven layers, and no cycle. One oddity: the edge reaches the server through the *client's* crate (190 imports of `larkwire/src/lib.rs`).
  `runtime` has become an attic: sockets and TLS, but also payments, the directory, end marks and an HTTP/2 rewriter.
- **Edge:** a readable spine (proxy, payments, cache, routes, backend). Payments import the cache only for invalidation. `backend/` is a third of the crate, in about 40 files with 45 named durations.
  Nine loose files lie at the crate's root. Two of them, `failed_probe.rs` and `listed_name.rs`, exist for take-over.
- **Client:** 46 modules with 167 imports between them. `call`, `retry`, `repeat`, `worth`, `success`, `hedge`, `shed`, `overload` and `oversight` share one question: may this be sent again, and what does the app hear?
  There are three `early.rs` and three `progress.rs`.
- **Ledger:** `format1`, the migration, stands in the middle of the spine, under `lookup`.
- **Server:** fine in shape, but it knows payments. `exchange.rs:97` classifies a payment's headers, and `:150` sends GOAWAY for a stale stamp.

**A tile** goes `Dispatcher` → `Exchange` → `Proxy::serve` → `route::job` → `Cache::look_up` → `finish`. That is natural.
But its head takes three forms: `Vec<Field>`, an `http::Request` with a partial map and up to eight extensions, and `Head`. A hit still boxes a future, and passes about 25 lines about proxies.

**A payment** goes claim → `trip::forward` → store → answer. That is the best passage of the edge.
It gets lost at both ends. The client's `attempt` first asks for a ledger, accounts for strangers and perhaps draws a new key. `Lookup::claim` can consult old rows, a copy's date, a freeing note and other users' rows.

**Would a line know its room?** In the core and the edge's spine, yes. In the client and the ledger's lookup, no.
The names do not help: 11 types are called `Line`, 9 `Place` and 9 `Step`. `Tie` is a socket in the edge and a note in the ledger.
`Hearsay`, `credulous`, `wary`, `Excuse`, `betterment` and `bequest` must each be learned. Use the field's words: old and new process, cache snapshot, trusted hop.

## 2. The worst places

Commits that touched a file since 0.4.0: `ledger/lookup/mod.rs` 18, `client/call/mod.rs` 15, `succession/message.rs` 14, `edge.rs` 13, `succession/elder.rs` 12, `proxy/mod.rs` 12,
`operator/entry.rs` 11, `succession/heir.rs` 11, `payments/mod.rs` 11. Over all history, `client/link.rs` leads with 59.

### A. Freeing deletes a row, and then has to excuse its absence

`take_stamp_of_freeing` (`lookup/mod.rs:277`) changes the attempt's own stamp and then looks again. `Status` has 18 variants, of which five mean "not here, and I cannot vouch for that".
Stamps, identities, horizons, heartbeats, readings, dated UUIDs, witnesses and freeing notes all bear on that one question.

**Redesign.** An operator's or a backend's "did not run" *replaces* the row and never deletes it.
- For a drawn key it is final: *void*. The app hears a certain `NotProcessed`, and prepares a new payment. A final row is true in every backup and copy, so it needs no excuse.
- An app's own key must be able to run again. It becomes *open under identity N*, and a claim swaps that row only while the identity is N.
- Every detector feeds one value, intact or broken since T, which one pure function in `rules.rs` reads.

This removes `Freeing`, `FreeingOf`, `Excuse`, `was_text_freed` and most of reconcile's reasoning about earlier attempts. It costs an app one more branch. It needs format 3.

### B. One handle can have many addresses

On a per-user host the address includes the user, so a handle that returns under another login must be searched for. `logins.rs` and `search.rs` have 415 lines, two kinds of trail and three kinds of tie. A payment can take five round trips (F1425).

**Redesign.** A drawn key is random, so it always lives at the host's one address, and its lock already names its owner. An app's own key keeps its per-user address.
A handle with such a key first inserts one row at the hash of its secret, which names that address. The first login wins, and nothing is searched.
The cost is that a handle which was refused under a wrong login stays refused (F1426), which is the safe side.

**Upgrade.** A command switches the ledger once all edges are new. A handle stamped before that is answered from the caller's old address, or else gets 412.

### C. Larkwire's client behind an HTTP proxy

It needs `Hearsay` (4 values), `Relay` (3), `Hop`, `Worth` (4), `Keeper` (3), `is_credulous`, `Strangers`, a private content coding and four headers. Yet such a proxy ends QUIC, so repair and compact headers are gone too.
Six open bugs of rank 1 are here, and some have no fix.

**Redesign.** A peer either names itself in the handshake and is an edge, or it is a plain server. The ALPN name and transport parameter exist already.
A client with named edges refuses any other peer before it sends. A plain server gets ordinary HTTP: no verdicts, no handles, and a write goes once.
Browsers and third parties still come through proxies with `forwarded_for_from`. For them F1200 and F1201 stay, as faults of the proxy.

This removes `relays.rs`, `end_mark.rs`, `marking.rs`, `strangers.rs`, `ends.rs`, half of `worth.rs`, and `balancers_send_writes_once`.

### D. Take-over is a cache-coherence protocol over a chain of processes

`kin.rs` went from 232 to 538 lines. `Tie` has 11 fields, among them two cancellation tokens, two atomic flags and three mutexes. There are 14 kinds of note and 17 named durations.
Old processes kill new ones and return to service. Every removal is confirmed along the chain.
All that protects read-after-write at **one edge of 400**. The other 399 serve the old body until it expires, so no app can rely on it.

**Redesign.** Two generations at most: a third waits. The hand-over goes one way, and a new edge that dies is restarted by systemd while phones use their spare.
The old edge gives a snapshot of its cache, and then bypasses its cache, so purges stay exact. The new edge kills an old one that hangs.
A write removes its URL and bars fetches that began earlier (RFC 9111 section 4.4). Beyond that, the promise is "stale for at most its lifetime, or until a purge".

This removes most of `kin.rs`, `lease.rs`, and the lists of open and unsettled writes.
It costs origin traffic from the old edge for about 10 s, which the journal puts at half its tiles, and an outage of one edge if the new one crashes.
It narrows a promise, so the changelog must say so, and F933 must not be counted as fixed.

### E. The OkHttp adapter rewrites OkHttp's private list of stages

It has 4,261 lines, and ten files use reflection through `Internals`. Google's Cronet adapter has 2,663 and no reflection, and lists what it bypasses.
Of the 34 new bugs of the bindings, 10 are the fallback host, 7 are Swift's cookies, and 5 are GETs that write.

**Redesign.** Delete the fallback host, and refuse to install unless first. A GET is a read, and the edge refuses one with a method override. In Swift, do not derive cookies again after a redirect or a 401.
Keep the splice, since OkHttp's cache and authenticator are a real gain, and keep the rule of one write for a call. No phone has ever run this code, so add nothing to it until one has.

### F. The client's `Call`

It has 26 fields, 11 of them optional, and its methods are spread over nine files. Whether a request may have run is worked out from `past`, `prepared`, `doubted`, `strangers`, `key_is_drawn`, the policy's refusals and the hedges.
`leave_open` reports `NotProcessed` for an attempt that may be running, and relies on `hedges` to correct it. At least 17 types of `http::Extensions` carry control in the client.

**Redesign.** Do what the navigator did. A pure `Attempts` machine takes events (sent, answered, broken, silent, time) and gives one of: send, wait, finish with an outcome.
`Read`, `Write` and `Payment` are variants, and options are one struct. It saves few lines, but can be tested through every order of events. Do C first.

### G. A backend's attempt and health

`backend/call.rs` has a loop of 125 lines over `Waited::Ended(Ok(Err(..)))`. `wait_long` polls with eight mutable variables for hedges, stalls and sickness.
`Backend` keeps its health in seven separate atomics, written by several workers.

**Redesign.** One flat enum for an attempt's end, a pure machine for the wait, and one `Health` value with one writer. `hedge.rs` and `outlier.rs` show how. About 200 lines go. Do it with the new data path.

### Not on the list: the navigator

It has 4,847 lines and 63 named durations, and I would not choose it. But it is pure, has seeded tests, and was seldom touched (6 commits to its busiest file). Freeze it, and let no new timer in without one going out.

## 3. Features

| Feature | Verdict | What its user does | Upgrade step |
| --- | --- | --- | --- |
| Phones behind an HTTP proxy | Remove | Gives phones a name that passes TLS and UDP through. A CDN stays for browsers | Move phones first. `--check` refuses `balancers_send_writes_once` |
| Invalidation by writes | Narrow to RFC 9111 | Versioned URLs, a short lifetime, or `/purge` | None |
| Chains of take-overs, and the old edge's return | Remove | Waits for the old edge. Rolls back by another take-over | 0.5.0 must still be taken over, or be restarted once. The unit restarts a dead edge |
| Per-user scopes | Keep for own keys only | Nothing | One command, as in B |
| Witnesses, identity, losses | **Keep.** The user's rule on old disks needs them | | Give them one verdict. Add no more detection of copies: F1166 cannot be closed |
| `reconcile` | Narrow to CSV and JSON lines with `ran` required. Then retire freeing by export | `psql --csv`; later the backend's settle endpoint | Errors name the new form. `--list`, `--count`, `--all-ran`, `--has-every-attempt` and `--final-status` go with the endpoint |
| Changing a stored error | Remove | Lists the status in `refused_statuses`, or pays with a new key | None. Results are then final in every copy |
| The guard (2,296 lines of Python, named in 46 bug files) | Keep and freeze. It has an invariant and an explorer | Managed PostgreSQL is the first advice, once one has been tested | Drop `upgrade.py`: go through 0.5.0 |
| OkHttp's fallback host | Remove | Catches `NotProcessed`, and calls a plain client | The overload of `install` goes |
| GETs that write | Refuse at the edge | Sends a POST | 400 with the reason |
| A payment's redirect for a final slash | Remove (F965, F1264, F1348) | Pays at the final URL | 307 and 308 leave `refused_statuses` |
| Guessed `caller_headers` (516 lines of rules and lists) | Narrow to the handle's secret, `user`, or a stated list | States the headers | Old records need the old lists until they expire |
| Check of a chain's signatures | Remove (F1109, F1680, F1681) | `openssl verify` | None |
| The HTTP/1.1 client (839 lines) | **Keep.** "Not processed" and the memory bound need it, and pingora has its own | | |
| Ten lab and demo subcommands in `larkwire` | Group under `lab` in the help, and keep the names | | interfaces.md fixes them |

**Deleting code for old programs.** 98 lines in 47 source files name an old release, 61 of them in the ledger. Three traps:
- `format1` (1,424 lines) serves stored data. Old rows hold only hashes and cannot be moved, so their reader stays for migrated ledgers. The migration (934 lines) can become an offline command.
- `has_unnoted_row` finds rows that 0.4.0 wrote. It can go only with B's cut-off.
- Handles on phones are stored data too.

Keep fixtures of each format, and drop the four old releases that CI builds. State a window, as TigerBeetle does: the previous release's programs, and any release's data.

## 4. Written by hand

Little is left. The edge already uses hickory, governor, jsonwebtoken, http-cache-semantics, prometheus, httparse and ppp, and the CLI uses csv.

| Code | Lines | Advice |
| --- | --- | --- |
| A second HTTP/2 frame parser and HPACK decoder before `h2` (`runtime/src/http2`, `rewritten.rs`), and a request-line scanner before hyper (`server/src/tcp/rewrite`) | 1,291 and 271; not all of the first is rewriting | The worst case: two parsers on one stream. Offer the fixes to `h2`, or carry a small patch. Refuse the odd targets |
| DNS search order and servers around hickory | 433 | Keep hickory for SRV. F1100 records why `getaddrinfo` failed, so do not swap back blindly |
| Certificate signatures (`config/chain.rs`) | 50 | Delete, or ask webpki |
| The sniffing of `psql`'s and SQLite's tables | 179 and part of 111 | Delete |
| An unsafe cache before mimalloc | 220 | An earlier run gave 2 to 4%. Measure again after the new data path |
| The log's queue | 156 | Keep. The journal's reasons against tracing-appender hold |

A search for repeated lines finds 544 pairs, of which 431 are boilerplate. The product is clean: of the top 40, two are in its sources, and both are trivial.
The copies are in `known-bugs/cases`: eleven rigs of 2,951 lines, two of which share 240 lines. One shared rig would save about 1,800.

## 5. The newcomer

- **README:** 4,782 words, of which 3,557 (74%) are the list of bugs. It had 1,728 at 0.4.0. Its headline is of 0.4.0, beside a column for 0.3.0.
  Aim at 800 words: what it is, three commands, one example, three figures, five limits, and links.
- **Manual:** 28,000 words without the known issues, with 74 daggers and 34 mentions of old releases outside the performance and known-issues pages. It is compressed until a reader cannot expand it.
  Use four parts: Start, Concepts (outcomes, payments, the ledger; one diagram each), Runbooks (numbered steps), and Reference (tables). Add a glossary.
  Give a page one rule, one example, and then its limits. A rule with more than two exceptions goes back to design.
- **Changelog:** 13,341 words. Length is not its fault, since TigerBeetle's is longer. 0.5.0's upgrade, with eight steps and 29 sub-steps, is. Put that in `docs/upgrading.md`, and have `--check` print what applies.
- **Journal:** 1,098 files and 282,000 words. The user asked for it, so keep it. Mark about 15 entries to read first, and move superseded ones to a folder.
- **audit/, known-bugs/, interop/, fuzz/:** four harnesses beside the lab's campaign and the test cluster. Put them under one folder, with one rig. `bench/` is fine.
- **CI:** 25 minutes is acceptable for landing. Add a gate of five minutes: lint, unit tests and the simulation. Run old releases, peers and Patroni's long tests before landing only.
- **Comments keep no diary.** One cites a bug's number, and a search for "used to" and the like found none. Their fault is riddles, and remarks on old releases.

### Unreadable

1. docs/doubts.md: "So none qualifies for an hour after 0.4.0's last use, or once a key has expired under a retention of an hour or less."
2. docs/mobile.md: "One to the first host is followed at the second, unless it asks for the same request again. So is the first that comes back by way of another host."
3. `edge/src/proxy/mod.rs:139`: `matches!(hearsay, Some(Hearsay::Certain | Hearsay::Steerable)) || visit.is_credulous && hearsay.is_none()`

### To follow

1. docs/architecture.md: "The ledger commits before the edge acts: the key before forwarding, and the response before answering."
2. `edge/src/payments/trip.rs`: "Forwards a payment once, and says what is then known. Nothing else decides how a claim ends." It has three variants: `NotRun`, `Answered` and `Unknown`.
3. `ledger/src/safeguard.rs`: "Names the checks that keep a payment from running twice. The simulation takes each out in turn, to show that it would notice."

## 6. Growth

| Growth | Its room | First |
| --- | --- | --- |
| A cheaper data path | The server hands the edge one typed request with its field list. A hit is answered at once, with fields that are already encoded. tower stays as an adapter for library users | C and G. The edge depends on `server` directly, and `server` forgets payments |
| Push | `edge/src/push`, as one more `Job`: one long response for each phone, with a cursor, at least once. Backends keep the messages. Each worker has a mailbox | D and F. Today an open stream holds a drain to its limit. Keep push out of the navigator and the ledger |
| Doubts that settle themselves | `payments/settle.rs` asks the backend, which returns the result or **records the key as void** in one step. "Not found" settles nothing | A and B. It then replaces most of `reconcile` |
| Faster launches | `saved_state`, `tls/resumption` and the navigator's first dial | F. Give early data one owner: seven files called `early.rs` or `early_data.rs` share it. Tickets that outlive a process need a rule for replays |
| Gateway features | An ordered list of steps for a route, after `admit` and before `Job` | Split `RouteSettings` (25 fields) by concern. Say whether the cache's key and a payment's fingerprint see a request before or after a rewrite |

Order: delete (old releases, C, D, E), then the simulation, then A and B under it, then F and G with the data path, then the features.

### The simulation

**`cli/tests/virtual_time` is no deterministic simulation.** It is 21 scripted tests of deadlines, on one edge with one worker, SQLite and no TCP.
It replaces libc's clocks, but threads and sockets are real, so no seed repeats an order. It has no crash, no second edge, no random faults and no checker.
A virtual minute takes about 2 s. The last round changed 11 lines of it. Keep it for what it does.

| Harness | Real | Seeded | Missing |
| --- | --- | --- | --- |
| `lab/tests/client` | client, server, QUIC, links | yes | the edge and the ledger are stand-ins |
| `ledger/src/model` | ledger, operators, witnesses | 400 seeds, 23 safeguards | a second user, readings, reconcile, PostgreSQL, HTTP |
| `virtual_time` | all, once | no | faults and a checker |
| audit, campaign | all, as processes | the draws only | repeatability; the audit takes 16 minutes on 32 cores |

**Join the first two around the real edge**, on one thread with tokio's paused clock. `Network`, `Socket`, `Server::serve_on` and the ledger's `Simulated` store exist.
What is missing is a trait for dialling backends, an edge that starts with no threads, one clock in place of 140 direct readings in the edge, server and ledger, and take-over as a pure machine.
The journal declined that work as too much for tests of deadlines. For finding bugs it is worth it.

- A seed chooses the settings, users, faults and operators' commands, so that features meet.
- Check at every step: at most one run; "not processed" never ran; a receipt reaches only its owner; a body is whole or fails; memory keeps its bound.
- When the faults end, every request must end and every payment must be able to settle. Many open bugs err on the safe side, and only this check sees them.
- Each new rule comes with a `Safeguard` whose removal some seed notices.

My estimate is that it would reach about 40% of the last round's finds. It cannot find what nginx, OkHttp, Foundation, Patroni or DNS really do. Those need the narrower surface above, and tests beside the stock program.
**The cheapest first step** is a second login and real readings in the ledger's model.

## Beside the anchors

Counted from their files: quinn 72f03d4 (`quinn`, `quinn-proto`), rustls 2ca1df7, s2n-quic 4bb83bf (`transport`), pingora cdf55a0 (`core`, `proxy`, `cache`), TigerBeetle aea893f (`src/vsr`).
Test code is filtered roughly, and TigerBeetle's figure includes its inline tests. Named durations miss inline ones in every project, and our QUIC's `Span`s.

| | Larkwire | quinn | rustls | s2n-quic | pingora | TigerBeetle |
| --- | --- | --- | --- | --- | --- | --- |
| Lines counted, thousands | 96 | 27 | 38 | 34 | 59 | 34 |
| Assertions in 1,000 lines | 0.6 | 4.6 | 2.4 | 8.7 | 6.9 | 90 |
| Named durations | 280 | 7 | 2 | 3 | 11 | |
| README, words | 4,782 | 655 | 929 | 691 | 573 | 226 |
| Release in place | 2,382 lines, 14 kinds of note | | | | passes sockets in about 420 lines, two guarantees, no QUIC | a stated window of versions |
| Seeded simulation | two halves | | | a network simulator | | the whole cluster, with checkers |

Larkwire is ahead of them in the size of its files, in its recorded reasons, and in testing the simulation by taking safeguards out.
