# One shape of shard

## The problem

Ten open bugs, three of which lost confirmed payments, each needed an unusual cluster: a logical consumer (F3, F412), a fourth member (F315, F411), a WAL archive (F476),
or two releases of the guard in one shard (F317, F485, F470, F471, F475). Each earlier fix had added a case: witnesses, bystanders, newcomers, twins, abandoned timelines. Each left a narrower bug.

## Logical consumers

A replicated server now needs `wal_level = replica`. The check of each commit against a standby's position went, with the slots in the streams' fingerprint.
Edges read `effective_wal_level` where it exists, since a patch for later versions of PostgreSQL turns logical decoding on as soon as a slot is made. We read that in the patch's description, and could not run it.
A lone server may still publish its tables.

## Three named members

| Option | Finding |
| --- | --- |
| A fixed `synchronous_standby_names`, with Patroni's synchronous mode off | Not built. No stranger could ever confirm, but Patroni empties the setting as it leaves that mode, and every election test leans on its quorum |
| Close the gate of any node with a delay or an archive | Not built. One `edit-config` would take both standbys out, and stop payments |
| Refuse at start only | Not built. A reload can add a delay later, which is F315 |
| Override the two settings on the server's command line, and log that (kept) | No file or reload can beat it. A standby that is given an hour's delay still fails over in the usual time |

Tags are Patroni's own, and cannot be overridden, so a node that has a wrong one streams nothing. Edges refuse a name in `synchronous_standby_names` that is not in `larkwire.members`.

**A wrong guess.** The first version ended a refused node's stream with `pg_terminate_backend`. That only warns for a WAL receiver, which is no backend. The test of tags showed it. The guard now signals the process.

## Keeping releases apart

The guard of 0.2.0 reads no record, and 0.1.0 has no guard, so nothing that the new guard writes can stop them.

| Option | Finding |
| --- | --- |
| Tell the operator to stop all three first | A note is no fix, and a failover between the proof and the stop would void the proof |
| A new namespace in etcd | Not built. A new node with no data would found an empty shard there, and operators set their own namespaces |
| A suffix on the system's ID (kept) | Every Patroni compares its ID with etcd's in each loop, and exits if they differ. `larkwire-controldata` adds the suffix, so one key shuts out either release from the other's shard |

## The upgrade

The plan was: prove the primary, stop the shard, copy both standbys, and keep their old folders until both copies stream. Two parts gave way to simpler ones.

- **The proved primary is not simply started again.** It could come back with an old disk. The command marks the three folders that replayed its commit, and the ordinary election among all three follows, with a preference for that primary.
  So the command has one step that matters, a transaction in etcd, and needs no way to reach the other machines' disks.
- **An old folder stays until its own copy is whole,** not until both stream. The copy is from a proved primary, so each commit is on two disks at every moment. That is the rule from F258, with its tested code.
  A folder that waited inside the data folder would have gone into every later copy. The explorer finds a loss if old data goes any sooner.

A folder with no mark counts as empty for good, so a disk from before the upgrade cannot bring a twin back.

**Cost.** The shard stops for as long as the first copy takes. We upgraded three nearly empty shards of 0.3.0 in turn, under that release's edges and 30 phones, on a busy machine.
They stopped for 35, 26 and 25 s. All 122 payments were answered and could be replayed, and the slowest took 0.8 s, since their keys went to the other shards. In one later run with 2 GB, on one busy disk, the copies took 13 s, and the new timeline was established 9 s after that.
A shard of 0.1.0 under Patroni 3.0.4 was upgraded once by hand, with no load. The tests run every release's settings under Patroni 4.

The guard grew from 1,583 lines of Python to about 2,000. The deletions were smaller than the new command and the checks of the shape.

**Not done.** A shard on etcd's v2 API has to move to `etcd3` first, as for 0.3.0. That API has no transaction over several keys.
