# A copy of a ledger counts as a loss

**The problem.** An edge logged that its file was a copy, and then charged an undated key that the original had paid (F1166). On PostgreSQL a base backup showed no sign at all. Four tests were expected to fail for it, and the partial defence, which refused only earlier handles, had bred F1641, F1645 and three rules in the lookup.

The earlier proof that nothing can be done assumed that a move must need no operator. With one command for each move, a sign of a copy may stop undated keys.

## What a copy does

| Option | Why not |
| --- | --- |
| Refuse every payment until the move is confirmed | It needs a new state in the format, and 0.5.0's edges would ignore it. A key that a client draws under the copy's own stamp is safe anyway. |
| Set only `is_lost`, as the prototype did | Handles would still need the rules for readings and dumps. |
| **Declare a loss, with a new identity** | Chosen. Both releases obey it, `--accept-loss` confirms it, and no rule is added to the lookup. |

A loss that nobody announced counts on every shard, since slots may have moved after it. A copy is found before any command can move one, so its loss should stay its shard's. The format has no column for a cause, so the identity's lowest 24 bits say it.

The rules for readings stay for dumps that 0.5.0 noticed, since those kept their identity. Changing that at the upgrade would have ended every stored handle.

## Telling a base backup from a failover

From within they are the same. These were ruled out by reasoning, and not built.

| Sign | Why not |
| --- | --- |
| The timeline | A failover changes it, and a base backup that is simply started does not. |
| The server's own address | A container has a new one at each start, and two hosts' containers have the same. |
| One spelling of the URL, kept in the charter | Gatherers, operators and regions each reach a server in their own way. |
| **Any address that a client has used, once the server has started anew** | Chosen. While a server runs, each spelling is noted. After a start, the first client must bring one of them. |

It costs a false alarm if a standby is promoted under a URL that never listed it, or if the first client after a restart has a new name for the server. The first cannot be told from a promoted base backup: two tests did exactly the same steps, one expecting a payment and one a refusal.

## An old backup in its own place

A backup of a running ledger ends uncleanly, and its clock has stood still. Undated keys wait when both signs show and the gap is over an hour (F1165). SQLite has a row that edges keep while they work. PostgreSQL empties an unlogged table after a crash, and leaves it out of a base backup.
Handles do not wait, since a new identity would end them all after every long power cut.

**A wrong first try.** SQLite's row was to be set as the edge opened the file. After a long clean stop, a second edge would then have seen both signs before the first had moved the clock. So it is set once the clock is current.

**A review found** that `ledger list` through a new tunnel, after a restart, declared a copy and ended every unpaid handle. Now only edges judge an address, and the commands that accept a loss or change the shards.

**What failed.** Seven tests used a restored dump as a rollback that leaves no sign, to test witnesses and readings. They now drop the sign's tables in the same transaction.

The fault campaign then failed: an edge whose clock was hours behind had moved the ledger's, and the next edge to start saw a gap. Within one boot, SQLite's gap is now measured by the time since that boot. PostgreSQL shows a client no such clock.
