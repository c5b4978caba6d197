# F1164: a cancelled streamed write keeps its URL out of the cache for a minute

It is the cost of the fix of [F933](bug-F933-write-outlives-its-504.md). **It is open.**

**Cause.** A stream's cancellation reaches its backend at once, so the edge never sees the answer.

**Why it stays.** One backend would have refused the write, and another applies it a second after the reset. Both have sent nothing. Storing is right only for the first, and gives an old body for the second.
Waiting for the answer would tell them apart, but a close would then no longer cancel a stream. So the edge stores for neither, which costs only hits. No fix was built.

**Test.** `cache_changes::a_stream_that_is_cancelled_before_its_refusal_keeps_no_url_out_of_the_cache`, expected to fail.
