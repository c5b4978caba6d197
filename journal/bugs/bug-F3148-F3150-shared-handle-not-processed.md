# F3148 and F3150: a payment that had run through a copy of its handle was reported as not processed

The review of the stated limits listed the first: another process paid with the stored text. The outside test of the bindings
found the second: the app paid with the object that a refused call gave.

**Cause.** Only a parse in the same process counted as another use, by a table of keys in the bindings. Rust's client and the
command had the first mistake too.

**Fix.** A handle and all of its clones share one mark, which storing or resuming any of them sets for good. A call with a marked
handle never ends as not processed. The bindings' table is gone. The outbox keeps a copy that sets no mark, since its lock lets
nothing else send.

**Cost.** The first send of a stored handle ends as unknown where it was not processed. In the bindings it counts as a resumption,
so a refusal comes as an error.

**Test.** `a_stored_handle_never_ends_as_not_processed`, and the Python tests
`test_a_handle_that_has_left_its_process_counts_as_used` and `test_a_handle_is_used_once_another_object_for_it_is`.
