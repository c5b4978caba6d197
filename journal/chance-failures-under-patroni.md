# Chance failures of the tests under Patroni

CI failed once in a test of the guard. The 63 tests on clusters were then run five at a time on four cores, beside other builds, to bring out more. Two failed. In none of the three was a commit lost.

| Test | What the logs showed | Change |
| --- | --- | --- |
| A replaced primary that wakes to a vacant key (two tests) | Its watch of etcd still held the successor's key. Patroni stepped down by itself, so the guard's part never came | The node is also cut off while it is paused, and is paused between two rounds. A second reader judged it as strict |
| A standby that is given a wrong password | One try failed while Patroni rewrote its file of passwords. The test took that for the refusal, and the standby streamed again | It waits for the refusal itself |
| A former primary is rewound | Payments resumed after 48 s, and the promise is 45. Eight hooks ran in turn, and each took 3 s to start | Hooks start faster. CI runs three clusters on four cores, and no longer four |

## A hook's start

CPU seconds to import the guard, the mean of five:

| | |
| --- | --- |
| Before | 0.60 |
| Our own parsers for positions and history files | no gain: Patroni's settings import the same modules |
| libyaml for Patroni's list of PostgreSQL's parameters | 0.54 |
| That, and no garbage collection during the imports | 0.45 |

## One cluster a core again

Later, 77 tests on clusters ran three at a time on three cores, beside other builds, and all passed. Payments took longest to resume after a crash and a lost disk together: 36 s.
After one fault they took at most 26 s, for a hung disk. That was a single run.

## A saved disk cost the primary its lead

Two of the upgrade's crash tests failed in the same second, on a busy disk. Their set-up pauses the primary to copy its disk. That took so long that a standby took over, and `larkwire-guard upgrade`
rightly refused a shard in a failover. The set-up now waits for a healthy shard, and saves again if the lead has moved.
