# F1478: a key that 0.4.0's program freed cannot run (open)

The outside test of F1423's fix found it. That fix causes it, and stays, since F1423 charged twice.

**Cause.** 0.4.0's note of a freeing has no lock, so it does not show whose handle was freed. If another user has the key, the edge refuses.

**Test.** known-bugs/cases/twice/freeing_from_0_4_0_no_longer_frees.py.
