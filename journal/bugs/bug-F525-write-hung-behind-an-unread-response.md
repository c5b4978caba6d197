# F525: A write hung for ever while the response was unread

A second reading found it. The stream had failed, and the app was never told.

**Cause.** A write learnt of a failure only through the response. The client kept the body's source for another attempt that could never come.

**Fix.** Once no attempt can follow, the source is dropped as soon as the last lets go of it, and that fails the write. In OkHttp a refused write leaves the response readable. A stream that may be sent again, such as a read or one with a key, keeps its source for its first 256 KiB, so its app must still read.

**Test.** `test_python.py`: `test_a_writer_hears_of_its_streams_failure_although_nobody_reads_the_response`.
