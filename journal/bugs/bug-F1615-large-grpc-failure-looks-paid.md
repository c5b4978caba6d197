# F1615: A failed gRPC call that was too large to store looks paid

The fix of [F1587](bug-F1587-large-error-looks-paid.md) left it. The retry gets 410 `completed`, as after a success. **It is open.**

**Cause.** Of a response over 64 KiB the ledger keeps only the HTTP status, and a failed gRPC call has 200. So a failure and a success leave the same result, and no fix can leave what is stored unchanged.

**Built, and not kept.** Two lines in `Receipt::new` stored 422 in place of the 200, if the response was not kept and its gRPC status was not 0. The test's retry could then tell the two apart. It was not run with phones or edges of earlier releases.
It stores a status that the backend never gave. By `can_be_corrected`, the result also stops being final: an operator may free it, and a ledger that has lost commits withholds it. That needs a test from outside, for which no time was left.
It also misses a status that cannot be read, as in a long gRPC-Web body with a content coding.

**Not built.** To leave such a key in doubt would make an operator settle a call whose end the edge saw. A field for gRPC's status in the record would keep the truth, and is the next thing to try.

**Test.** `takeovers::a_retry_can_tell_a_failed_grpc_call_from_a_success_when_the_response_is_too_large_to_store`, expected to fail.
