# CI as stages, and the rig of the full campaign

## The problem

`.ci/run` took 40 to 52 minutes, and failed by chance under its own load. It made about 15 builds, ran test programs one after another,
and ended with the campaigns, ten Patroni clusters and Chromium side by side. `scripts/faults.sh full` had never passed on PostgreSQL since the ledger's rows grew.

All figures here are from a 32-core machine that other work kept at a load average of 40 to 150. That inflates CPU seconds: the same release build took 656 s once and 879 s later.

## Where the time goes

| Work | CPU seconds | Wall seconds on cores of its own |
| --- | --- | --- |
| The workspace and all its tests, from nothing | 2,389 | |
| Clippy and rustdoc; the peers' and tools' clippy | 1,162; 448 | |
| The peers (quiche, s2n-quic, quinn) | 1,160 | |
| The bindings and their generator | 1,045 | |
| The release build | 879 | |
| 1,502 Rust tests | 505 | 214, eight at a time. Their own times add up to 1,650 |
| 27 of the 221 ignored tests | 1,030 | 269 on 4 |
| One small campaign on PostgreSQL | 630 | 266 on 4 |
| 517 interop tests | 292 | 209 on 4 |
| 7,500 connections, on the tests' build | 841 | |

So builds need CPU and no quiet, and suites need quiet and mostly wait. The run now has two phases: all builds and linters at once, and then each suite on cores of its own.

## Options

- **Builds at a low priority beside the suites.** Not built. The kernel shares cores between sessions before it looks at priorities, and builds would still compete for the disk with
  PostgreSQL's commits.
- **A release build for the test of 7,500 connections** took a third build of the workspace. It now runs on the tests' build, with assertions on.
- **Moving the peers' builds to `.ci/release`** would save about 40 s of 32 cores, and take with it the interop tests that use them. Clippy compiles their C libraries anyway, and now shares
  that work. They stay.
- **Eight Patroni tests on four cores** was our first guess, since those tests "mostly wait". Three of the first nine missed their 45 s, and each took about three times as long. A cluster at rest
  keeps most of a core busy with starts of Python, logins and etcd. With one test a core, all 27 passed. A single small campaign needs 2.4 cores, and all four on four cores also ran at a third of their speed.

The old step for qlog filtered on the word `qlog`, which no test's name has, so it ran nothing. The new stage names its test, and nextest fails if a filter matches none.

The first whole run, from a fresh clone of e940b12, took 1,012 s and 16,923 CPU seconds, with other builds still on the machine: 509 s of builds, and then 503 s of suites.
One stage of 25 failed, by the last fault in the next list.

## The failures by chance

- **Chromium's third port.** We stalled its path for 1.5 s, and it moved to a new port of its own in three runs of three. That is its right, and the edge followed it correctly. The wire now drops
  Chromium's own moves in that test, so the connection has to live on the rebound address. The same stall then passed three of three, with the assertions unchanged.
- **287 unanswered tiles.** We let the edge run for 5 ms in every 100 under that test's load. It shed 13 tiles with 503 and nothing else, which a stock client does not send again. So we infer that the
  edge was starved and shed bulk requests, as it should. The suite now has its own cores.
- **A 503 during `spread`** is a fault of the product: an edge that could get no new connection to PostgreSQL stopped its payments unseen. It belongs to the ledger's redesign.
- **A Kotlin test got HTTP/2 where it expected QUIC.** Its client was shared with earlier tests. With 1 kB posted every 50 ms on loopback, a client moved to TCP after 3.0 s: it took the app's own pace for a policer,
  and TCP won the comparison. We infer that this is what the test met. An upward period now counts as slow only if at least as many bytes are still waiting. `an_app_that_itself_sends_only_a_trickle_stays_on_quic` failed before
  that. An app's pace can still pass for the path's where a round trip is over half a second.

## The full campaign

Its nodes had disks of 400 MB a shard, and `patroni.yml` told them to keep 4 GB of WAL, so they filled by themselves. The full campaign now scales every WAL setting to the disk. (We first did so for every small disk. A second reader pointed out that
an old disk might then be copied afresh where the short tests had it stream or be rewound, so those keep their 4 GB.) The fullest node
then held 743 of its 1,200 MB after 45 faults, apart from the fault that fills it.

A full part on PostgreSQL averages 3.3 cores, where it had two. The script now gives it eight, and parts take turns on a smaller machine. Our first run had only four. While three standbys took fresh copies,
all 100 phones were silent for up to 275 ms at a time, and five requests ended up to 1.3 s after their deadline. So the ledger is now kept off a quarter of a part's cores, as it would be on other machines.

| Part | Commit | Cores | Result |
| --- | --- | --- | --- |
| 5, PostgreSQL | a6ae674 | 4 | **Failed**, by those five late requests. 45 faults and 107,425 payments, none lost or run twice |
| 1, SQLite | a6ae674 | 4 | Passed: 85 faults and 70,346 payments |
| 5, PostgreSQL, with the ledger on three of the cores | 37e2781 | 4 | Passed: 45 faults and 105,302 payments. The rides' p99 during the ledger's faults fell from 2,332 ms to 293 |

The other six parts were not run, and none of the full campaign has run on the ledger's format 2.

## A race in the comparison with nginx

On a busy machine the case "HTTP/1.0" once lacked the edge's `vary`. Its backend writes three pieces with no pause. If all are there when the edge answers, it gives the body a length, and then no mark or `vary` is due. A backend that wrote them at once showed that, and one that paused showed the other.
So the test was wrong. It now demands that `vary` exactly when there is no length, and a second case pauses before the end.

## A payment's allocations

The fix of F1479 lengthened a claim's record, and `costs` then counted 302 allocations for a payment, against its limit of 300. That fix is the likely cause, which we did not isolate. Each record's buffer had grown by doubling from nothing. It now starts with room for a claim, and the limit is unchanged.
