# F1031: a forked Python worker hung if it got an ancestor's process ID

The outside test of the bindings found it. Both were process 1 of a namespace.

**Cause.** A process was known by its ID, so the worker took its ancestor's runtime, which had no thread there.

**Fix.** Forks are counted, with `pthread_atfork`.

**Test.** test_lifetimes.py, `test_a_child_works_with_its_parents_process_id`.

**Cost.** None.
