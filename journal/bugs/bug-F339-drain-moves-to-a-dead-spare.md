# F339: A drain sent a POST to a spare connection that was dead

The fault campaign found it, in two runs on a busy machine: "1 requests failed that rolling-restart must not harm". The first
run's history was deleted, and 124 restarts and ten runs of that seed did not show it. In the second, a write with no key got a
stateless reset one round trip after it left, just after an edge began to drain. Another edge had been killed 9 s before.

**Cause.** When its link ended, the client took its standby without asking it anything. If that edge had crashed and come back
meanwhile, the first request went to a connection that no longer existed. We inferred this from the history, and the test then
gave the same error. We had first suspected the fix of F262.

**Fix.** The client dials. A standby takes over only in a suspicion, where it has just answered a ping.

**Cost.** A round trip for the first request after a drain, on phones that had a standby.

**Test.** `http3::a_drain_sends_no_post_to_a_spare_connection_whose_edge_has_crashed_since`.
