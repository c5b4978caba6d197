# F1171: A node whose rewind was put off never started again

The second outside test of the cluster found it. A demoted primary had no room for a second copy, so its rewind ended with nothing done. Every start then failed, also once the disk was freed.

**Cause.** A stream had left it the new timeline's history file. PostgreSQL aims at the last timeline that it has heard of, and does not start if its data is past the fork.
Patroni tries a failed rewind again only once the server has run. Such a node could not have voted after a power cut either.

**Fix.** `larkwire-postgres` removes the last history files for as long as the data cannot reach their timelines.

**Test.** `rejoining::a_node_that_has_heard_of_the_new_timeline_is_rewound_although_the_first_try_was_put_off`.

**Cost.** One run of `pg_controldata` at each start.
