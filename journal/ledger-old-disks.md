# A node returns with an old disk

Superseded by [one-shape-of-shard.md](one-shape-of-shard.md) for a shard's members, and by [ledger-format-2.md](ledger-format-2.md) for what follows lost commits.

A primary that came back inside its 20 s lease with an older disk promoted itself. The standbys could not follow, and after a clean restart
the shipped settings had them delete their data. With a copy 240 s old, 14,214 confirmed payments were lost and 8,619 ran again.

## Patroni 4 alone does not mend it

Four tests of `old_disks.rs` were run on Patroni 4.1.6 in quorum mode, without the hooks below:

| Test | Result |
| --- | --- |
| The primary returns at once with an old disk | It leads, and payments had not resumed after 45 s |
| It returns after its successor | It had not caught up after 120 s |
| It is first back after every node has stopped | Nothing holds it back |
| One standby is cut off, the primary dies, and the other standby returns old | The two standbys elect one of them, and confirmed payments are gone |

Like Raft, Patroni's quorum takes a node to have whatever it once acknowledged. A restarted node cannot know that it does.

## Options

| Option | Finding |
| --- | --- |
| `primary_start_timeout: 0` (kept) | A primary that has stopped gives up its key if anyone can take over, and otherwise has to be promoted. It mends only the first row, but also lets a hook see every new primary |
| Compare with the position that the primary last wrote to etcd | That is up to a second old, so a younger copy passes. And Patroni overwrites it with the old disk's own position when that node still holds the key |
| Tell a copy by its inodes or a counter on the disk | A snapshot of the device keeps both |
| Two standbys for every commit | Any paused standby stops payments, and two old disks still lose them |
| A node's word counts once it has caught up (kept) | Exact for any one old or empty disk. It costs the case under "The price" |

`larkwire-guard follow` marks a standby when it has replayed a position that the primary reported after the standby's start. The mark names
that run of PostgreSQL, so a restart or a restore voids it. `larkwire-guard promote` lets a node lead if it holds as much as

- enough marked voters to cover every commit, which is both standbys unless Patroni has dropped one; or
- every node, marked or not. A commit is on two disks, so one old disk cannot hide it.

It waits with the leader key in hand, so the others turn to it. A standby counts only once it has left the former primary: one whose
Patroni alone had stopped could otherwise go on confirming commits with that standby after the comparison.

## Positions were not comparable

Patroni recovers a crashed primary in single-user mode, which writes a checkpoint. On an old disk that record lies where the others
have real commits. The node can then look ahead of them, and cannot follow: the second row above. `larkwire-postgres` skips that step, so
the node recovers as a standby and writes nothing. Comparing the bytes of the WAL, or the ledger's own table of sessions, would have chosen
the right leader, but left the node unable to follow.

## What deletes data now

`remove_data_directory_on_diverged_timelines` and `..._on_rewind_failure` are gone. `pg_rewind` stays: it drops only what lies past a
promotion, and the hook has shown that none of that was confirmed. A standby takes a fresh copy only if it is behind the primary's oldest WAL
while another standby streams.

## The price

If the primary is lost for good while a standby restarts, or only two nodes return from a power cut, the shard waits for the third or for an
operator. Those are two faults, and the missing node may have the only copy. Trusting the position in etcd would have covered them at the risk
of the last second's payments, and was left out for that reason.

A killed, paused or cut-off primary was replaced in 21 to 23 s. One that returns at once is replaced in 2.4 to 4.6 s.

## When commits are lost all the same

A restore of every node, or a forced promotion, still loses commits. Edges noticed that and changed the identity, which stops only retries
with a stamp. An edge knows its own lost keys but not those of edges that have exited, so no list of keys would be complete. Every absent key with no stamp is
now refused until the retention has passed or an operator accepts the loss. A trigger records the time, so it also works when
an edge of the first release is the one that notices.

Claims whose settlement was lost came back under a session that was still alive, and so stayed `running` for ever. An edge now takes a new session
when the identity changes. Marking them abandoned instead would have let an operator free a claim that its edge was still about to send.

## SQLite after a failed sync

Linux reports a failed sync once, and keeps the pages readable but never writes them. Heartbeats were committed without a sync, so a later
failure left a hole before every further frame, and recovery stops at a hole. Syncing every commit mends that, for one more sync a second.
A second way in showed only on thinking about restarts: the next process to open the file recovers the failed commit from the page cache and builds on it.
So the log is also written into the database and started afresh at every opening and after every disk error. `power_cut.rs` lost the first
key that it checked in both ways before the change.

## A standby that joins later

Each commit on a server with no `synchronous_standby_names` now looks for a standby or an idle slot, in the same statement. Looking once a second
would have been cheaper, and would confirm payments for that second. The verdict used to last for the life of the process. It now lasts 10 s past the last sign,
since a standby with no slot is invisible while it reconnects.
