# R38: An unmarked payment can end with no handle

It is entry 38 of [the recorded bugs](../recorded-bugs.md), from [what-is-a-payment](../what-is-a-payment.md). If its edge dies before refusing it for want of a key, the outcome is unknown, and nothing can be resumed. **It is open.**

**Cause.** A client that has not learnt of the route sends the first attempt with no key. That happens just after the routes change, or at a server that the app has not named as an edge.

**No fix was tried.** The request has not run, and nothing runs twice.

**Test.** The case `leads/unmarked_payment_has_no_handle.py`, expected to fail.
