# F1020: Python's cancelled `write_all` read on, and cut its retry

The outside test of the bindings found it. After `seek(0)`, 42 of 402 retries lost 256 KiB and got 200.

**Cause.** A cancel does not stop a read in another thread, which took its piece after the rewind.

**Fix.** The request is cancelled at once, but `write_all` ends only after the read. A pipe's read may never end, so it is not waited for, and that file is refused from then on.

**Test.** test_sources.py, `test_a_cancel_ends_only_after_its_read` and the next.

**Cost.** A cancel waits for one read of a slow disk.
