# F257: A guard that died was never started again

The tester of the cluster's fixes found it. The new primary's `larkwire-guard follow` was killed in its first second. The shard stayed read-only, and looked healthy.

**Cause.** Only that process ends a trial, and Patroni starts a callback once. A standby whose guard died never became trusted either.

**Fix.** Each guard touches a file every 2 s, and reads the others' through SQL. If one stands still for 7 s, it asks that Patroni to reload, and the reload's callback starts a guard where there is none.
A parent process that restarts the guard would not do, since it can be killed as well. `cluster healthy` now reads `larkwire.on_trial`, from which no login is exempt.

**Cost.** One session to each other member every 2 s, and a short process at each reload. That reload also applies any edits to Patroni's files that were waiting for one.

**Test.** `stalls::a_guard_that_dies_during_a_trial_is_started_again`.
