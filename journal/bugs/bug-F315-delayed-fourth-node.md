# F315: A delayed fourth node stopped a failover

Superseded by [one shape of shard](../one-shape-of-shard.md).

The second tester of the cluster's fixes found it. A fourth member, tagged `nosync`, replayed an hour late. When the primary was lost, the election waited for it.

**Cause.** Every running member counted as one that might hold a commit.

**Fix.** A further node with that tag is no member. It could still have confirmed a commit while Patroni waited for `*`, if the edge's role could see that it was a standby.
So `patroni.yml` sets `larkwire.guarded`, and edges then refuse `*` whatever their role.

**Cost.** None seen.

**Test.** `stalls::a_fourth_node_that_no_commit_waits_for_may_replay_an_hour_late` and `streams::under_the_guard_only_a_standby_that_is_named_confirms_a_commit`.

**The first test was unsteady.** It failed in CI, and three of four copies that ran at once failed the same way. It restarted the relay just as the fourth node's Patroni started.
In those three, etcd's address refused Patroni's first request, and Patroni ended with a traceback before it took a copy. The test now restarts the relay once that node's server is up.
It still waits for streaming, and asserts all that it did. Our first guess was that the delay kept the WAL receiver from starting: four delayed copies of a busy PostgreSQL all streamed.

**It failed again, and the first guess was right.** For a while `test.sh` only reported that failure, which was a loosened test. It counts again.
36 runs, 12 at once, all passed. With further commits on the cluster, and its data on a busy disk, 2 of 20 failed. In both the gate was open, no WAL receiver had ever started, and the copy's last WAL file
held transactions from after the backup's end. PostgreSQL replays its own WAL before it streams, so it waits an hour at the first such commit. Plain PostgreSQL did that in 2 copies of 12.
The operator tester found the same. The shard is not harmed, so the test was wrong to wait for streaming.

It now sets the delay once the node streams, and checks that the node both streams and holds a commit back when the primary is killed. `such_a_node_may_also_start_with_an_hours_wait_before_it`
covers a delay from the start, and a node that does not stream.

One more try put eight clusters on four cores of an overloaded machine. Six missed the 45 s after the reset. In the one that we read, a guard took so long to start that its peers had it replaced first, several times. We left that.

## A tagged node kept the key

The operator tester found it. A delayed node with `nosync` but without `nofailover` got the key, from its guard or from Patroni's race. It could never report on itself, so the shard had no primary.

**Fix.** Such a node passes the key to a member that has reported, unless it wins within 5 s. Keeping its guard from taking the key would not have stopped Patroni's race.

**Cost.** That failover takes 5 s longer.

**Test.** `stalls::such_a_node_passes_the_key_on_if_it_gets_it`.

## A node without the tag

Patroni can name it for commits, so it counts. Yet a delayed node never reports or follows, and a cascaded one does not turn to the candidate.

**Fix, in part.** A further node with a delay, `replicatefrom` or `nostream` gets no copy until it is tagged, and its log says so.

**Cost.** Adding such a node now needs the tag.

**Test.** `stalls::a_fourth_node_that_would_hold_up_a_failover_is_kept_out_until_it_is_tagged`.

**Still open** for a node that has its data already, or is given such a setting later. It may hold the only other copy of a commit, so an election cannot pass it over.
To count it, steps 2 and 6 of the guard's proof would need another form. We did not try that.
