# The checks of 0.3.0

These are all the runs, the failed ones too. Each shared its 32-core machine with other work. The Rust code has not changed since 9cef69c. After it came only one
undone rule of the OkHttp interceptor, cases and documents. Testers, who are models, wrote and ran the records and the upgrades.

| Check | Commit | Result |
| --- | --- | --- |
| The audit, seed 90393 | ffed129 | Passed: 40 scenes, 503,973 requests |
| The audit on recorded links, seed 766017 | da672fe | Passed: 40 scenes on both ledgers, 499,858 requests |
| Upgrades from 0.1.0 and 0.2.0 under load | 9cef69c | Passed: 8 scenes, 9,095 payments, none lost or run twice. So did two runs on earlier code |
| The first testers' 193 cases | 9cef69c | 180 passed, F83 showed, and 12 could not run |
| The same | 8ff921d | F83 and F141 showed. Those in Java could not fetch their compiler, by our mistake |
| A record, judged against 136 of 659 promises | ffed129 | **Failed** three times. Two runs found F442 and F423. In one a third-party client waited over its 5 s, once |
| The same, against 138 | 053b614 | One run **failed** and one passed, with 32,023 payments in all |
| `scripts/faults.sh small` | 8ff921d | One of four campaigns **failed** |
| The interop tests | 8ff921d | One of 517 **failed** |
| `scripts/faults.sh full` | 9cef69c | **All eight campaigns failed** |

**The cases that could not run** are those of F2, F8, F16, F24, F25, F41, F64 (two), F86, F129, F156 and F160. Each expects a step to succeed that its fix refuses or has changed.
F141's case times a recovery. It showed at a load average of 90 and passed in the second run, so it is unsettled.

**The record's last failure** was a doubt that its checker had listed too early, by its tester's reading. Known bugs broke six more promises in those runs.

**The small campaign and the interop test** ran at a load average of over 100. One payment got 503 `ledger_down` during `spread`, and no edge logged an outage. A third-party client left 287 tiles
unanswered. We traced neither, and changed neither test.

**The full campaign** ran beside the cases, the audit's build and CI, at a load average of up to 190. That was our mistake, and it took twice its usual time.

- On SQLite, four campaigns played 340 faults. None of 256,293 payments ran twice or was lost. But 2,253 requests ended after their deadline, by up to about 3 s in the examples that it printed,
  and 180 failed during graceful restarts of backends. We infer that the machine was the cause.
- On PostgreSQL, none of the four recovered from one of its faults within 150 s, after 22 to 41 of 45. So **their records were never checked**. In each, nodes had filled their disks of 400 MB.
  We do not know whether the longer run filled them, or the larger rows and extra WAL of 0.3.0.
