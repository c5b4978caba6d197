# F98: Cancelling in Python leaked responses

The bindings tester found it. Memory grew from 43 to 163 MiB in 200 turns.

**Cause.** UniFFI frees a finished future's buffer only when it is read.

**Fix.** A cancelled call reads its result, if there is one, and drops it.

**Cost.** The result is copied once for nothing.

**Test.** `test_lifetimes.py`: `test_a_result_that_nobody_takes_is_freed`. Without the fix it grew by 119 MiB.
