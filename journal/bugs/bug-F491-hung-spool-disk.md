# F491: A spool disk that hung held requests with no limit

We hung the edge's reads and writes of unlinked files, with a preloaded library. A payment of 900 kB had no answer after 40 s. Another write got 504, and its backend was charged with a failure.

**Cause.** Only some of the disk's users had a time limit, and a wait for the spool counted as the backend's.

**Fix.** The disk has the one limit: a call fails after 10 s, and so does one whose queue has not moved for as long. A wait for the spool counts like a wait for the client.

**Rejected.** A flag that fails every call at once while the disk is hung. It has to be cleared by a call that may end just as it is set, and a pause of the edge would set it.

**Test.** `spool::disk::tests::a_hung_disk_fails_its_calls_and_their_queue_and_is_used_again_once_it_answers`.
