# F1051: A drain in an outage left doubts of payments that never ran

The outside test of clients' records found it. A claim committed after its edge had answered 503 and exited.

**Cause.** The write that takes a claim back held no token, so a drain did not wait for it.

**Fix.** Every queued write on a key holds one. Only a probe does not.

**Cost.** A stop in an outage takes up to 60 s more if any claim was on its way.

**Test.** The command's `take_over::open_work::a_drain_waits_to_take_back_a_claim_that_never_ran`.
