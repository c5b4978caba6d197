# F956: A paused edge sent a payment that had been freed

The outside test of double runs found it. An operator took the edge for dead, the retry paid, and the edge woke and paid too.

**Cause.** Nothing looked at a claim between its commit and the request's first byte.

**Fix.** Once it has its connection, an attempt reads its claim again if that is 4 s old, which is less than the silence that freeing needs. If the claim is gone or cannot be read, nothing is sent.

**Test.** `payment_faults::a_claim_that_has_grown_old_is_read_again_before_its_payment_leaves`.

**Cost.** No payment leaves while every commit takes over 4 s. A pause between that look and the write, or while a body waits for `100 Continue`, can only be fenced by the backend.
