# The audit

**Problem.** Tests that are written with the code share its assumptions. The promises also had to be checked from outside, on a live system under load and faults.

[The audit](../checks/audit/README.md) was written by a model that wrote none of the product. It lists [every promise](../checks/audit/promises.md), and plays 28 scenes with a workload, backends and a checker of its own.
Phones write down what they send and get back, and backends each request before they answer. Rules then hold that record to the promises. Every run also puts 31 violations into one record, and all must be caught.
Rules of time were reported apart from those of correctness, since a busy machine can break them. [Later](loosened-tests.md) they came to decide the exit code, and scenes were added.

## What it found

| Finding | Cause | What followed |
| --- | --- | --- |
| In `resets`, 8 of 1,848 payments ran two to four times | The edge took a reset before `100 Continue` for proof that nothing ran. A middlebox can send one after a handler has acted on the head | A reset counted only if the port then refused connections |
| In `rejections`, 4 of 1,990 still ran twice | A middlebox can refuse connections too | The edge [assumes nothing of handlers](proof-of-not-running.md) unless a route sets `backend_reads_body_first` |
| In `unmarked`, 38 payments ended as unknown with no handle | A first attempt had no key until the edge had refused it | Edges [announce the routes that require one](what-is-a-payment.md), and over TCP the client asks first |
| 7 requests ended over 1 s after their deadlines | The phones' process was short of CPU. That is inferred from the record and from replays, since its wait was not measured then | A late request now comes with that wait |

`endpoints` and the rule `ejections` were added for a fault that [a simulation then explained](backend-faults.md#healthy-backends-were-ejected): under mixed traffic, healthy backends were ejected as slow.

The first cure passed the scene that had found the fault. Only a new scene, aimed at the cure's own assumption, showed that it was not enough.

## The final runs of b10d8a2

Both are of b10d8a2, on 32 virtual cores (AMD EPYC) that ran nothing else. The seeds were chosen beforehand, and each ran once, in 4 minutes.

    audit/run.sh --traces FOLDER --seed 71

| | Seed 71 | Seed 72 |
| --- | --- | --- |
| Scenes | 28 | 28 |
| Faults | 506 | 509 |
| Requests | 342,506 | 352,035 |
| Payments | 50,921 | 52,950 |
| Payments in doubt before the operator reconciled them | 1,101 | 1,258 |
| **Violations of correctness** | **0** | **0** |
| Seeded violations that were caught | 31 of 31 | 31 of 31 |
| Violations of `deadlines` | 0 of 291,878 | **1** of 302,823 |
| Violations of `ejections` | **6** of 13 | **2** of 11 |
| Violations of the other rules of time | 0 of 77,512 | 0 of 79,300 |

The audit overloads that machine by itself. The load average passed 99 in both runs, and the CPUs were fullest in the first 20 s, while the database clusters started.

**The late request** was a payment in `crowd` with a deadline of 54 ms. It ended as unknown after 1.73 s, with its handle, and ran once. In the 3.8 s around it, the phones' two threads ran for 0.6 s and waited 6.0 s for a CPU.
A client that finds a limit passed puts it off by as much again, to read what has arrived. The docs allow 2 s for that, and the rule only 1 s. The next latest request in that scene was 0.88 s late.

**The eight ejections** were seven in `endpoints` and one in `tunnels`, all between 8 and 15 s into their scenes. Their cause in the log is "it has stopped answering", which takes about 0.3 s of silence. None was for being slower than its peers.
Each falls in, or within 0.2 s after, a gap of over 0.4 s in that backend's own record, and the phones' threads were waiting for a CPU at the time. In seed 71 all three edges ejected the same backend within half a second.
So we infer that backends or edges were given no CPU. Their waits are not recorded, so this is not proved. Each backend was back within 0.4 s, and `nothing_fails` held in both scenes.

Neither rule was changed, and those runs stand as the result.

**To test that inference,** the three scenes were played again with the same seeds and without the other 25. No deadline was broken, of over 94,000, and no ejection was wrong, of 16.
One of those six plays, `tunnels` with seed 72, was cut short and broke `survival` and `one_ending`: the shell that had started the audit exited during a tunnel, and the paused links were sent SIGHUP.
A paused `sleep` dies there in the same way. Played again in the foreground, that scene broke no rule.

## For 0.4.0

Another model, which also wrote none of the product, compared the promises with the manual again. No scene had a cache, a rate limit, a canary, a changing directory, two networks, latest values or an event stream.
Take-overs were only in the drill, where neither edge dies. Eleven scenes, four rules and ten seeded violations were added. Regions stay with [the drill](drill.md).

### The final check

It ran once, on a release build of 70fe4879, on 32 virtual cores (AMD EPYC) that ran nothing else. **The campaign passed, and the audit failed one rule of time.**

`scripts/faults.sh full 1 PART...` played the four PostgreSQL parts first, on 8 cores each. The five on SQLite followed, on 3 each.

| Part | Ledger | Seconds | Faults | Requests | Payments | In doubt | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | SQLite | 585 | 85 | 564,620 | 53,539 | 78 | 0 |
| 2 | SQLite | 459 | 85 | 431,767 | 41,711 | 136 | 0 |
| 3 | SQLite | 530 | 85 | 540,959 | 48,209 | 129 | 0 |
| 4 | SQLite | 440 | 85 | 403,689 | 39,711 | 132 | 0 |
| 5 to 8 | PostgreSQL | 971 | 180 | 3,601,845 | 345,221 | 179 | 0 |
| 9 | SQLite | 183 | 9 | 32,926 | 3,255 | 0 | 0 |
| All | | | 529 | 5,575,806 | 531,646 | 654 | **0** |

`audit/run.sh --seed 700 --jobs 8` ran on the other 17 cores, beside the SQLite parts, in 973 s. Its 55 scenes had 1,037 faults, 647,061 requests and 92,252 payments.
Every rule of correctness held, and all 50 seeded violations were caught. Four of the five rules of time held.

**`deadlines` broke for 2 requests of 641,138.** Both were reads in `crowd`, begun 0.1 s apart, as the first of three killed edges came back for 300 phones. They ended 1.0 and 1.1 s late, while the phones' process waited 0.82 and 1.06 s for a CPU.
The rule allows 1 s, and the manual 2 s for an app that is short of CPU. To fit the time, each scene had half of the audit's default share of cores, and five scenes on PostgreSQL overlapped `crowd`.
That is the likely cause, and it is not proved: the audit was not run again, and the rule is unchanged. `crowd` had passed with seed 504.

F543 and F801 did not show in this run, and both are still open.

### Runs before the freeze

| Code | What, and its seed | Where | Result |
| --- | --- | --- | --- |
| 49d4bf4 | Campaign parts 7 and 8, on PostgreSQL, for the first time | 8 cores each, of which they used 3.3 | Passed in 936 s: 90 faults, 167,343 payments |
| 49d4bf4 | Part 1, on SQLite | 4 cores, of which it used 1 | Passed in 578 s: 85 faults, 53,114 payments |
| 49d4bf4 | Ten new scenes, 501 | overloaded cores | Eight passed. `rate-limits` **failed**, and `returns` was cut off. Both were faults of the new scenes |
| 49d4bf4 | `returns`, `steady`, `upgrade-sqlite`, 502 | overloaded cores | Passed |
| 49d4bf4 | `returns`, `rate-limits`, `upgrade-sqlite`, 503 | overloaded cores | **Failed**: F543 |
| 49d4bf4 | 14 older scenes, 504 | 8 cores | **Failed**: F801, once |
| 49d4bf4 | Seven new scenes, 505 | overloaded cores | **Failed**: F800 |
| 49d4bf4 | `upgrade-sqlite`, 601 to 612 | overloaded cores | **5 of 12 failed**: F543 |
| 49d4bf4 | What became `upgrade-at-once`, 601 to 612 | beside those | All 12 passed |
| 5875a463, a development build | 16 scenes, with all those over TCP, 506 | 4 cores | Passed |

### What they found

**F800: an old edge that died while it talked to its heir took the heir with it.** The heir exited with "the other edge has gone", so nothing served the address. The tests had killed an edge only after the hand-over.
The heir now starts over, and so binds the ports itself or takes them from an older edge that is still there. Going on with the sockets that it holds would be quicker, but its copy of the cache may lack removals,
and a line that ends does not prove that the elder is dead. Two tests in `take_over` failed with that message before. An heir that cannot match a dead elder's shards or pools within 15 s still exits.

**F801: a refusal can end as unknown with no fault.** In `endpoints`, a payment with an expired token went to two edges, and backends refused it at both, 26 ms apart. The client took the second attempt's 401 while the first was open.
It rightly could not rule out a run, but it need not have stopped there. The error has the status and the handle, and resuming worked. 0.3.0 does the same. A cure must take back "may have run", which nothing does today, so it is listed. The rule is unchanged.

**F543 cannot be cured in this release's code.** In the record of seed 503, the new edge paid from 3.5 s on, and a phone of 0.1.0 was refused until 15 s, while one old edge drained and the other was shut out. So the phone and its refuser were both 0.1.0.
Stopping all shut-out edges at once sends such phones to new ones, and the upgrade now says to. **That changes the procedure and not the system.**
`upgrade-sqlite` was first changed to follow it. A second reading, by a model, found that less strict, so the scene is back as it was, and still fails in about two plays of five. `upgrade-at-once` plays the new step.

**The late request of 932586a8** was 1.0 s late while its phones waited 0.72 s for a CPU. The client puts off a limit that it has missed by as much again, which explains it, and the manual allows 2 s for that. Nothing was changed.

### Wrong guesses

- *All phones behind a link share an address.* `larkwire link` gives each connection its own, so `rate_limits` counted 100 writes where it allowed 72. Its scene now has no link, and the rule is as it was. Early data needs one address too, so `returns` has none either.
- *Rests of 30 times the usual only thin the load.* A scene ends after its longest rest, which was then 300 s.

## After 0.4.0

All 55 scenes were played on d8d3abd3 with seed 223580, on a busy machine. The run **failed** in 1,779 s: three rules broke, in four scenes, for three reasons.

| Scenes | What broke | Reason |
| --- | --- | --- |
| `upgrade-sqlite`, `upgrade-at-once` | `nothing_fails`, 6 times | [F1435](bugs/bug-F1435-earlier-edge-taken-for-a-proxy.md) |
| `long-tunnels` | `nothing_fails`, 17 times | [F1436](bugs/bug-F1436-rejected-as-a-tunnel-ends.md) |
| The three upgrades | `doubts_have_causes` 56 times, `no_needless_doubt` twice, `nothing_fails` 21 times | The rules were behind the promise |

**A backend's 502 or 504 now leaves a doubt.** The workload answers some POSTs with 502, and phones of 0.1.0 give every POST a key. Each of the 56 doubts had one run, from such a phone, which answered 502.
The three rules now excuse a doubt only if that very claim's run answered 502 or 504. The new `gateways_leave_doubt` demands the doubt wherever an edge of this release forwarded the run.
They have 19 more seeded violations, and the workload is unchanged. Judged again, the same records break only by the two bugs.

With both fixes and the same seed, `upgrade-sqlite`, `upgrade-at-once` and `long-tunnels` were played once, and passed. A play of `steady` caught all 69 seeded violations.

## What it leaves out

- It runs on one machine, so there is one clock and no power cut. Loss and delay are made in user space.
- Faults fall at random. Few land in a narrow window, such as that between a claim and its forwarding.
- It sees requests and not packets, so it cannot judge which streams a lost packet delays. That is one of the five requirements.
- It has no TLS backends, third-party clients, bindings or regions.
- Where edges or backends are struck, it does not ask whether each doubt was needed.

[promises.md](../checks/audit/promises.md) has the whole list.

## Tests that changed

These verdicts come from reading every change to a test from 489b7b9 to b10d8a2. No seed changed, no limit on a time or a count was raised, and no test was removed without a successor.

| Test | Change | Verdict |
| --- | --- | --- |
| `one_phone`, uploads with the least memory | At most 150 rejections became fewer than 110 | Stricter. That is 0.1.0's limit again, though the least memory is 2 MiB where it was 1 MiB |
| `held_bodies`, a payment survives a reset | Its route sets `backend_reads_body_first`, and a plain close is tried too. A new test demands doubt without the setting | Justified: it had asserted the behaviour that ran payments twice |
| `held_bodies`, four tests of doubt and distrust | They set it too, and two end with a reset in place of a close | As strict: only with the setting could the edge wrongly send again |
| `ordinary_posts`, the client remembers a keyed route | The route gets `require_key` after the client has connected | As strict, with the same assertions. A new test demands one attempt where the route is announced |
| `suspension` | The POST is `Unkeyed` | As strict. The client would otherwise first send a query, which the test's server would take for the POST |
| Outliers | All backends are judged in one call, as the pool now does | As strict, with the same seed and limits. Three tests are new |
| `old_disks`, a primary returns within its lease | `larkwire_primary_timeout` is 60 | Justified: it keeps the case that it names, and the limit of 45 s. The scene `shard-blips` has an old disk's return with the default |
| The ledger's other fault tests | They run with the early failover. Two are new, and `sqlite` damages a fingerprint too | As strict or stricter |
| The test cluster | `use_proxies` is set only behind the relay | No older test is affected. The new test of a lost etcd host ran without it. After this reading it got a twin that sets it |
| The fault campaign | Shards get one limit of 150 s to resume, not two. A doubt under a key that no phone kept needs a cause | Stricter |
| aioquic's key update | The peer sends a PING with it | Justified. aioquic 1.3.0 replaces its receiving keys as it sends an update, so it cannot read on if that packet is lost. Loss and assertions are the same. This peer no longer updates in a lone ACK |
| `third_party`, pings stop | It also checks a client that is not busy | Stricter |
| `radio`, `citizen`, `recovery` | Five tests are new. b3ec84c, 78a34e3 and 1e79226 changed only the product | None was loosened |
| Bursts, batching, claimants, greasing | Moved or renamed, and more settings are checked | As strict |
| The audit's `steady` | Its routes set `backend_reads_body_first` | Narrower, as the promise now is. Restarts without it are in `rejections`, where doubt is allowed |
| The audit's `exact_requests` | It skips a body that the handler did not read first | As strict in the older scenes, which have no such handler |
| The audit's operator | Waits 2 s before reading the backends' records | Justified: the docs tell an operator to wait |

## Before 0.5.0

All 55 scenes ran on 4af9e724 with seed 309662, on 24 cores while other tests had the rest. That run **failed**. No payment of 89,474 ran twice, and no request of 609,864 missed its deadline.
`expiry`, `restore` and `own-keys-expire` stopped, since `reconcile` refused 5 of their 56 doubts. That is the cost of F1188's fix, and is listed as F1640.

The audit's operator now gives `--has-every-attempt`, as the changelog tells one whose records have every attempt. A reader who did not write that change found it true of those records, and as strict, though no scene now plays `reconcile` without the flag.
The three scenes then passed on 866fb2e7, with the same seed.

An outside checker then judged a record of the same code once, on a machine that ran nothing else: 262,176 calls under 536 faults. Of 434 promises it judged 246, some only in part, and 47 more by general rules. It could have judged 41 others.
It found no new bug, though 2 of its 37 scenes failed on one call each. In one its rule forbade a replay that the manual allows after `--accept-loss`, and was changed. In the other its 22 scenes starved the backends of CPU, and a write was truly refused. Alone, that scene passed.

## With the gateway and the shared cache

26 of the 63 scenes ran on the programs of b68cc702, in the dev profile and on a busy machine: 12 with seed 5 and 14 with seed 6. All passed at the first try. None of 35,201 payments ran twice, and each of 249,105 requests ended once. The other 37 scenes were not run on that commit.

## For 0.6.0

Another model, which wrote none of the product, compared the promises with the manual again. No scene had a download that goes on, a guard, an edge that is short of CPU or a lost region, and none had all the new features at once. Eight scenes and five rules were added.

**The 63 older scenes** ran on a release build of 538281f2 with seed 601, six at once on ten cores that the new scenes shared. That run **failed**, in five scenes. None of 102,086 payments ran twice, each of 736,874 requests ended once, and all 105 seeded violations were caught.

| Scenes | What broke | Reason |
| --- | --- | --- |
| `shard-laggard`, `shard-storm` | `replays`, 3 times | F1272. Each receipt came just over 2 s after its run, and its edge was then killed. The rule is unchanged, and now names that bug |
| `crowd`, `pressure` | `deadlines`, 3,445 times | The cores were full. In the cases that were read, the phones waited for a CPU for about as long as they were late |
| `crowd` | `doubts_have_causes`, once | The response broke off as planned, but its run came 22 s after the claim, and so outside the rule's window. The audit's own process, which has a relay to the backends, was starved then |
| `drivers-take-overs` | `offers_are_prompt`, 45 times | All ten subscriptions stalled and went on at the same instants, while the audit's process, which reads them, waited for a CPU |

Linux shares CPUs out by session. Each server had a session of its own, and all the scenes' players had one between them, so they starved first. Each now has its own. With that, the same seed and only three scenes on those cores, the last three scenes passed. The first run stands as the result.

**`guards` found F2840.** A path that a route had closed stayed open through a second rewrite, if the route around it rewrote too. Strangers got 200 nine times. With the fix, the eight new scenes passed on cf6d68e1 with seed 602.

### The final check

All 71 scenes ran once, on a release build of 8d1b58c4, whose crates are those of f09787ab. The seed was 603, and they ran in two groups, each ten at once on 16 cores. Only 3c14bd53 changed the product afterwards, in how it reads a socket's error queue.

They had 1,461 faults and 837,882 requests. None of 112,626 payments ran twice, no guard let a stranger in, and all 105 seeded violations were caught. The run **failed** in six scenes, and found no new bug.

| Scenes | What broke | Reason |
| --- | --- | --- |
| `shard-laggard`, `shard-storm` | `replays`, 7 times | F1272 |
| `crowd`, `pressure` | `deadlines`, 2,306 times | The phones were short of CPU. The latest request of `pressure` was 3 s late when its phones were suspended for 16 s more. Played alone with the same seed, both scenes passed |
| `live` | `exact_responses`, once | The rule was behind the manual. An event stream ended after a whole event, 20.6 s into its edge's drain, which tells streams to move after 15 s. The rule now allows that in the last half of a drain, and the same record passes. A stream that ends in the first half is a new seeded violation |
| `everything` | `features_are_used`, once | By chance, no download met a new version there. Both `downloads` scenes had some |

### Wrong guesses

- *A starved edge answers payments sooner than tiles.* It starts them sooner, but a payment then takes several more steps. With each edge running for 1 ms in 50, median waits were 0.38 s for rides, 0.66 s for tiles and 0.96 s for payments. `tiles_give_way` failed twice on that comparison while it was being written. It now compares rides with tiles, and demands only an answer for each payment.
- *The usual mix of requests will do for overload.* A fifth of it is payments, which then queued for the ledger for 2 to 7 s. The scene now overloads with tiles. It also uses PostgreSQL, since an edge that is stopped inside a SQLite commit holds up the others (R39).

### Tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| The ledger's `lose` | It kills several nodes at one instant, where it killed one after another | Justified. Failovers now begin within that gap, so the tests no longer had the case that they name. No limit or assertion changed |
| `old_disks`, standbys stop during a failover | New, to keep the staggered kills | It had dropped the wait for a healthy shard, and has it again. The scene `shard-outage` also demands that, with gaps of up to 1.5 s |
| The simulation's last visitor | One refusal is excused at an edge that connections fill, and a check for leaks follows | Justified: the manual lets a full worker refuse. The excuse begins at 50% of a budget, where the manual has 70%. The new check's wait was raised after seed 765, to the product's own limits, and the account must still reach zero |
| The client under a ration | Tests of a window replace those of a percentage | Stricter before the first answer, with 4 requests for 25 to 35. Looser by design after it: up to 44 of 100 get through, for 34, and all of an unmarked burst whose first request is answered |
| The upgrade's drills in the wrong order | The migration counts as a cause of doubts | Justified by the runbook, but wider: it would also excuse a doubt of the upgraded edge from those seconds |
| OkHttp's stacks of interceptors | Only a token request that meets the manual's conditions is excused, by a mark in its URL | As strict as before such requests were allowed, for every other write |
| The Kotlin suites | They run in three JVMs, each under the guard of 600 s | No assertion changed, and every suite still runs. Together they have more time |
| The fuzzers `http2_sections` and `take_over` | One lets its reader yield, and the other leaves out the `:status` that a head now begins with | As strict |
| `evidence`, a closed port ends a write | Its lower bound of 20 s counts from before the connection, and not from the port's close | Justified: the client counts from its first unanswered packet. It is looser by the time that connecting takes |
