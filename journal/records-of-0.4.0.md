# What the records of 0.4.0 already knew

A reading of that release's journal, manual and history gave 108 faults that its list of bugs lacked. Each line says what was tried for one, and the result.
Every case named here showed its bug, and passed with its trigger left out. All runs were on a busy machine, with a development build.
[The proofs](assumptions.md) say which bugs no change can wholly fix.

## Faults that assumptions and limits hid

| Entry | Tried | Result |
| --- | --- | --- |
| J11 | The three deleted cases of doubts at healthy backends | All show: an unframed response (F1270), an unread body in 8 of 8 payments (F1271), and a large response in a stall (F1272). |
| J13 | The deleted case and test | A new address over TCP fails a write (F1274), and 39 of 60 interleaved heads are rejected (F1275). The drain's close was not tried. |
| J15 | Two cases with curl, across the migration of a ledger of 0.2.0 | An identical retry gets 403 (F1276), and so does another user's equal key (F1277). |
| J16 | A case with an edge that awaits the migration | It refuses payments, and `/ready` is 200 (F1278). The fleet's share of failures was not measured again. |
| J28 | Unread responses of 300 kB, in virtual time | 1,000 that are asked for together bring 33 to 37 MiB. 600 that are asked for in turn bring 77 (F1281). |
| J29 | An outage of 40 s, and a network that dies in a handshake | 17 probes leave in the outage's second half (F1282), and one connection ID shows on both networks (F1289). Challenges were not tried. A test counts the work that a packet number's length adds (F1290). |
| J50 | A case with two issuers on a per-user host | The second user 17 gets 403 (F1279). |
| J58 | A case in which 3,000 keys expire on PostgreSQL | Each takes 1,004 bytes, and 35 once the table is rewritten (F1280). |
| J64 | Not tried again | It was [fixed as F934](bugs/bug-F934-unread-body-reaches-another-caller.md), and the manual's warning is gone. |
| J67 | A stock client's download through outages of 2 to 9 s | It loses up to 4.6 s beyond the outage (F1284). |
| J68 | An idle phone through a take-over | It dials (F1285). |
| J69 | A small unmarked response among 60 large ones, with a path like theirs and unlike | It does not show: the small one came first, in 142 to 161 ms. A test now holds that. |
| J103 | A case that kills an edge as it dials its backend | The payment is in doubt (F1273). Ejection by chance was not tried. |
| J106 | 200 TLS connections with no request, at a small edge | A new one is refused (F1283). The closing of idle phones was not tried. |

## Tails and failures that nobody explained

These trials were in virtual time, so they say nothing of a lack of CPU.

| Entry | Tried | Result |
| --- | --- | --- |
| J37 | A download whose link goes from 150 kB/s to 1,000 | With a buffer of 20 ms, the next 650 kB take up to 4.4 s, against 1.5 s (F1392). The slow climb of the ceiling that loss sets is the likely cause. A stay of ten seconds did not show. |
| J37 | 2,416 seeds of bursts after a crawl on `city` | Five had a burst of 4 to 6 s. Each was a time with no acknowledgement, at full pace. We guess at a run of lost probes. |
| J45 | The three tests with other seeds | Repair held in 190. A light load waited 0.8 to 3.9 s in 6 of 600 (F1390): in the one traced, random loss set ever lower ceilings. A slow policer was sent over twice its rate in 5 of 100 (F1391). No fix was built. |
| J38 | 600 seeds of a phone at a sick edge, on `city` | It does not show. The first read took at most 0.9 s, and none came there after 2 s. Real edges were not tried. |
| J32, J33 | 200 seeds each of pauses of 5 and 60 s, with reads and payments | Nothing failed. The worst wait was 0.7 s with three edges, and 0.5 s beyond a pause of 5 s with one. These edges have no ledger, so a key that a frozen edge holds was not tried. |
| J42 | `payments::no_later_refusal_clears_the_doubt_about_a_payment` | `taken` after a lost attempt gives that outcome, as it must. Whether the campaign's run went so is still inferred. |
| J30 | 40 first launches among 400 cities | The p95 is over 5 s (F1393). The read at a lost edge was not timed in a real fleet. |
| J8 | The two tests of a lost zone and of a near edge's return, in `balancing` | They pass. The ledger's doubts, a node's return and equally near zones were not tried. |
| J18, J34, J35, J39, J40, J41, J43, J44, J46 | Not tried | Each needs real load on a quiet machine. They stay unexplained or unfixed, with no test. |
| J104 | 18 kills of a primary under load, in three real clusters | It does not show: no successor's server restarted, and 40,098 payments ran once each. The other five failures were not tried, since the journal does not say what they were. |

## Tests that were loosened, dropped or left out of CI

| Entry | Tried | Result |
| --- | --- | --- |
| J89 | Not tried again | The keys that were left out are F959, which has a case. The two runs that timed out were not repeated. |
| J90 | 2,000 more seeds of the simulation, and the migration's 20 tests on real stores | No fault shows, in 191,781 payments. The gaps stay: only tests on real servers run PostgreSQL's function, the migration and the guard's timeouts. One of those holds the likely cause of J31 ([F990](bugs/bug-F990-first-start-without-a-primary.md)). Why one safeguard was long missed is still not known. |
| J91 | A relay gives a whole edge a phone's packets from a balancer's address, and drops the answers | The edge believes that address only once answers pass. This is now a test in `front_door`. The entry's other fixes and tests were not tried. |
| J92 | Nothing on a phone or an Apple system, since we have neither | It is a gap, and no fault that can be shown. The manual's pages on the bindings begin with it. Two faults that those systems are thought to have are listed, with tests on Linux (F1074, J54). |
| J93 | Not tried | The audit keeps its gaps. `upgrade-sqlite` fails by F543, which is listed. A test of take-overs now uses 0.4.0. |
| J94 | Not tried | CI runs the open bugs' cases again, and some are steady. The phone builds and the installs are still only in `.ci/release`. |
| J95 | The drill's excuse for a write on a dead connection is gone | One small drill of 13,703 requests broke no promise, and missed some aims. The larger ones were not tried, and still start only as many phones as fit. |
| J98 | `bench/failover.py` times all small requests again, beside the repeatable ones | With 20 phones the p99 of all is infinite, since 10 writes with no key fail. That of the repeatable ones is 0.5 s. |
| J99 | A phone with no connection dials before its edge is lost, and stays in the test | The limits held in 90 runs. The bindings' tests still keep TCP from racing, which was not tried. |
| J100 | Two more tests of rebinding: stock aioquic with no random loss, and a Chromium that may move | Both pass. If stock aioquic's only challenge is lost, it never proves the new address (F1291). |
| J101 | Each earlier limit | 7 of 36 loads lose over 5% to a policer or buffer (F1286). An offline phone sends 540 and 948 bytes a second, against 480 and 900 (F1288). The directory meets 20 kB at p95 over four fleets, which its test now demands. The purge's count is back, and held in 12 runs. |
| J108 | The migration under load, 35 times | No payment of 70,000 was left unpaid. The test demands that of today's phones again. Earlier ones may still be refused, since they give up within seconds (F543). |
| Shedding | The tests of shed bursts and rations, at the default deadline again | The first attempts keep their exact counts, and later ones come one a turn. Under a ration of 25%, about 40 of 100 waiting requests are sent, against a limit of 35 (F1287). |

## Others

| Entry | Tried | Result |
| --- | --- | --- |
| J10 | A write that the edge refuses behind a proxy | It ends as unknown, and is listed as J10. A backend's true REFUSED_STREAM has no test. |
| J12, J51, J53 | Cases of the outside tests | They showed, and were fixed as F1108, F1106 and F1107. |
| J13 | A request that is slow on its way in a drain | It fails (F369). |
| J17 | The guard's upgrade of a shard of 2 GB, once | It stopped for 22 s. A fix needs the copies taken before the stop. It is listed as J17, with a test whose copies stall. |
| J20, J27 | Tests with backends that leave a body unread, or ignore GOAWAY | They show (F1210 to F1212). |
| J21, J23, J56 | Cases of the outside tests | They showed as F1119, which is fixed, F1121 and F1109. |
| J36, J96 | 77 tests under Patroni, one cluster a core, on a busy machine | It does not show: the worst took 36 s. CI has that load again. Two clusters a core were not tried. |
| J52 | A take-over whose socket's name was taken | It is refused (F1221). |
| J54 | The code that Android's resolver is thought to give, in a unit test | It does not count as a wrong name, which is listed as J54. No phone's resolver was run. |
| J55 | `retry-after` of 20 s and of an hour | It does not show. The first is waited out, and the second fails at once. |
| J59 to J62, J67 to J69 | | The promises are restored, each with a † while its bug is open. |
| J82, J87 | A guess at a short token, and a new connection at a rate limit, once each | Both show, and are listed under those names, with tests. So are an operator's unencrypted response (F1585), and counts that a take-over resets (F1586). |
| J97 | The two election tests with a pause and no cut | They pass, and are back. |
| J47 | A mock proxy whose GOAWAY leaves out a request that it passed on | The write runs twice, and is listed as J47. The false reset was fixed as F901. |
| J19, J86 | Tests with mock backends | They show (F1197, F1198). |

## The outside cases, on 0.5.0

All 184 were played once on 7c05788d, and 168 passed. Twelve show listed bugs. Those of F963 and F967 use commands that their fixes changed, and were not rewritten.
The cases of F911 and F1051 could not run at first. They clear the environment, so the edge found the witness of an earlier run's ledger at the same URL, and rightly refused. With an empty folder for witnesses both pass.
