# F529: A write to a repeatable stream could hang

**Cause.** The client kept the stream's source for another attempt. After a response has begun, only reading it starts one, so nothing took from the source and nothing dropped it.

**Fix.** A response that comes while its upload is still open ends the retries. The source is then dropped with the attempt, which fails the writer.

**Cost.** Such a response is no longer continued from another edge. An edge takes a payment whole, so no payment is affected.

**Test.** `retries::whoever_feeds_a_repeatable_stream_hears_of_its_end_though_the_response_is_unread`. It failed on both wires without the fix.
