# F1021: a payment that a Python worker ran ended as `NotProcessed` in its parent

The outside test of the bindings found it. The parent drew a new handle, and paid again.

**Cause.** A handle's uses were counted in one process's memory.

**Fix.** Making a pickle counts as a use. So does any fork since `prepare`, on both sides. `stored()` cannot, since every app calls it before its first send.

**Test.** test_lifetimes.py, `test_a_handle_that_has_left_its_process_counts_as_used`.

**Cost.** After an unrelated fork, a payment that never left ends as unknown, and one for a server with no ledger must be prepared anew.
