# F680: an early read that got 425 was logged and counted twice

A tester found it by reading, before any release.

**Cause.** After a backend's 425, the edge sent the read through the whole proxy again, as if it were new. So it took two places in its rate limit, and two lines in the access log.

**Fix** (38a9e7b8). The repeat carries on the first pass's record, and the rate limit skips it.

**Test.** `returns::a_read_that_is_repeated_after_a_425_counts_once` checks the rate. It was not seen to fail, and the single log line has no test.
