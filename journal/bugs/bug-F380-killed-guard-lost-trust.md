# F380: A guard that was killed lost its node's trust

One run of the Patroni suite showed it. With one standby down, a switchover never ended: the election waited for that standby.

**Cause.** The former primary was no longer trusted. Its guard deleted the note that hands trust across a clean restart, and only then recorded that trust. Patroni kills the guard
at each change of role. In that run it did so 0.2 s after the server was up, and the note was gone with nothing recorded. We infer the instant from that.

**Fix.** The note names the server that stopped, and stays. Recording the trust is what voids it, so a later guard can finish the work. A guard also no longer rewrites those files when they are right, which emptied them for a moment.

**Cost.** None seen.

**Test.** `stalls::a_guard_that_dies_as_it_inherits_trust_leaves_that_to_the_next`.

## Two tests that were wrong

`postgres::nothing_is_confirmed_until_the_checkpointer_has_read_that_commits_must_wait` knew a batch by `larkwire.apply`. The statement had grown, and PostgreSQL shows only its first 1,023 bytes.
The test now looks for `larkwire.lost_at()`, as the sweep of stranded batches does, and that stays near the start.

`stranded::a_batch_whose_answer_nobody_takes_is_ended` failed once under load, and its message was lost. Its relay stopped both directions at the first piece of a batch, so a batch in two pieces never ran.
With pieces of 8 kB it failed that way twice of twice, and with the change it passed 5 times of 5. The relay now holds back only the answers. That this was the failure under load is likely, but not shown.
