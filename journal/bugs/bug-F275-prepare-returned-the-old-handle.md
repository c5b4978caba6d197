# F275: A second order got the first one's receipt

The second clients tester found it. The manual's Python lines, run for two orders on one `Request`, charged once. The fix of F216
caused it, and no release has it.

**Cause.** `prepare` returned the handle that the request already had.

**Fix.** That is deleted, so it always makes a new one, as in 0.2.0.

**Test.** `test_lifetimes.py`: `test_each_order_gets_a_new_handle`. An assertion of the old behaviour was removed.
