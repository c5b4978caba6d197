# F451: In Python, a copy of a handle became another payment's

The client tester found it. Requests were queued with `copy.deepcopy` or `pickle`. One order went under another's key and got its receipt, or the process crashed.

**Cause.** A generated object owns a pointer into Rust. Python's default copy repeated the number, and the first of the two to go freed it.

**Fix.** A `Handle`, `Client` or `Call` is its own copy. A handle is pickled as its stored text, and the others refuse. Kotlin and Swift copy only references.

**Cost.** None.

**Test.** `test_python.py`: `test_a_copy_of_a_handle_stays_that_of_its_payment`, and the test after it.
