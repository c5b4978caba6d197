# Exploring the guard's rules

## The problem

The guard is an election protocol, and its proof was prose. Testers had found holes in it one at a time, each with a real cluster and two minutes a run.

## The design

All decisions moved to `rules.py`, which has no I/O. The explorer models PostgreSQL, Patroni, etcd and the faults, and asks that file for every decision.

| Option | Finding |
| --- | --- |
| TLA+ or another model of the rules | It would check a copy, which can drift |
| An explorer in Python | Not built. We expected tens of thousands of states a second |
| An explorer in Rust that asks Python once for each set of arguments (kept) | 50,000 to 170,000 states a second on a busy machine |

A rule is taken out by replacing its text before the file is loaded. The test fails if that text is not there exactly once.

The first model was too large: it kept each node's source, each report, and every step of the guard apart.

| Model | Elections, commits | Disk faults | States |
| --- | --- | --- | --- |
| First | 1, 1 | none | 1,016,975 |
| First | 1, 1 | yes | unfinished after 40 s |
| Reduced | 1, 1 | yes | 12,975 |
| Reduced, and with the record lost | 2, 2 | yes | 1,744,160 |
| Reduced | 3, 1 | yes | 2,707,200 |
| Reduced, from an upgrade | 2, 1 | yes | 322,342 |

The reductions are at the top of `steps.rs`. They went in together, so we have no figure for each. One was too coarse at first: seeing a follower and recording that were one step, and
a rule of the gate then looked needless. They are two now.

## What it found in the rules of 0.3.0

**An old disk could confirm behind an election's back** (19 steps, three elections). An election takes the last trial as established if a trusted follower has it. That follower could return
with an old disk before the verdict was written. Its gate went by the established timeline, since the trial's key had changed, so it acknowledged the former primary's commits, which no later election counted.

The gate had three cases: the winner, a trial under way, and the rest. Now it has one: stream only on the reserved timeline or a later one. It costs nothing, since a reservation stops the former primary anyway.
Deleting the rule about followers would also have done, but such a follower would then be copied afresh.

**A late promotion could make a twin** (18 steps, three elections). We suspected this while writing the model, and the explorer confirmed it. A winner whose Patroni pauses before `pg_ctl promote` goes on streaming,
and follows the next winner. PostgreSQL then gives it the next free number, which nobody has reserved. A winner now streams nothing until it is promoted or restarted.
With that rule taken out, a real cluster did it at the first try: the node had reserved timeline 2, and began timeline 4.

## What it does not show

Taking these out loses nothing within the bounds, so they are not on the list of rules:

| Condition | Why it stays |
| --- | --- |
| A winner has some of the established timeline | It refuses after more than one disk is lost |
| A trial with a trusted follower counts as established | It saves that follower a copy |
| A reservation, or an upgrade, ends the current timeline | The former primary stops at once |
| Trust needs the primary's timeline | It also says that the standby streams |
| A node is rewound only to a later timeline | `pg_rewind` goes by timelines |
| An unrecorded primary needs both standbys; the next number is above all that are reported; a winner on an unrecorded timeline records it | They are for promotions by hand and forced elections, which the model lacks |

A check that the primary holds the key was needless, since each write is conditional on the key, and it left `rules.py`.

The model has no WAL files, no timeouts and no liveness, beyond a check that the last timeline within its bounds confirms a commit. The code that observes and acts is covered only by the tests on real clusters.
