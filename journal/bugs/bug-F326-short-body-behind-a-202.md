# F326: A short body was lost behind a closed 202

The tester of [F212's fix](bug-F212-early-answer.md) found it. aiohttp got a reset in place of 1,000 bytes.

**Cause.** Only a body of over 1 KiB asked to be told of its upload, and the edge reads on only for those that ask.

**Fix.** Every body asks.

**Test.** `told_uploads::a_dropped_202_does_not_reset_a_backend_that_has_yet_to_read_a_short_body`.
