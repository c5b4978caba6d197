# F64: A late copy of a confirmed PUT undid a later one

The record tester and the client tester both found it. An edge paused, the client sent its PUT again elsewhere, and the app wrote
a later value. The edge woke and ran the first copy, for half of 200 phones.

**Cause.** The client took an idempotent method for one that is safe to reorder.

**Fix.** One rule, `Safeguard::allows_attempt_after`, decides every retry, hedge, resumption and second fetch. A write with no key
gets no further attempt once one may have run, and is held back during a silence as a POST is. An app that knows better marks a
PUT or DELETE `SafeToRunLate`.

**Cost.** An unmarked PUT no longer fails over. In virtual time, 300 phones each sent about one a second on the `city` link for 15
s. Killing their edge left 322 and 325 of 4,463 unknown in two runs, where none failed before. Pausing it for 3 s left none, but
they waited out the pause.

**Test.** `writes::a_put_or_delete_that_may_have_run_ends_as_unknown`,
`writes::a_put_at_a_paused_edge_waits_for_it_and_has_no_copy` and
`detection::an_unmarked_put_that_a_failed_edge_catches_ends_as_unknown_and_never_runs_twice`. My first bound for the last, one
loss a phone, was a wrong guess: a phone can send a second report before it notices the silence.

**Tests that changed.** Those that demand the failover of a PUT now mark it, and keep their limits. In the fault campaign half of the
phones mark theirs, and the history's checker and the audit now count a second run of an unmarked one as a violation. For a while the
campaign also excused an unmarked PUT that failed in a planned change. A second reader found that wider than needed, and it was taken
back: with F131 fixed, 14 rolling restarts failed none of 111,983 requests.

Both cases resumed the paused edge only after the PUT had returned, which now never happens, so they were run as copies in which a
timer ends the pause. The record tester's copy undoes 97 of 200 writes with the old client, and none with the new. The client tester's
copy never finished its five tries on a busy machine, as its backend timed out under the backlog. No try that ended showed the bug.

The campaign's backend restarts also left a payment in doubt now and then, as they did with 0.2.0: the demo backend reset connections
that it had not read. It now empties its queue, says `connection: close`, and lingers for 500 ms. Thirty restarts then failed nothing.
