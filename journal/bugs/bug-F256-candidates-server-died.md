# F256: An election outlived its candidate's server

The tester of the cluster's fixes found it. The candidate's postmaster was killed during its election, and the shard stayed down with every machine up.

**Cause.** The hook waited for its own server's report for ever. Patroni keeps the key and starts nothing while the hook runs.

**Fix.** The hook fails, and says why, once its own server has not answered for 3 s.

**Cost.** A candidate that is silent for that long loses the key, and Patroni keeps it out of its own race for 20 s. The guard can still give it the key.

**Test.** `stalls::a_candidate_whose_server_dies_gives_up_its_election`.
