# F1587: An error that was too large to store looked paid

The fix of [F1196](bug-F1196-decline-looks-paid.md) left it. After a 402 of over 64 KiB, a retry got 410 `completed`, as after a success.

**Cause.** The ledger keeps the status, but the edge had one answer for every result with no response.

**Fix.** The payer's retry gets `completed` with the error's own status. Another user's login, and a question that has not shown whose it is, still get 410. Nothing that is stored changes.
The programs of 0.1.0 to 0.4.0 were run as phones: each reports an unknown outcome as before, now with that status. An edge of 0.4.0 reads the row, and answers 410.

**Weighed.** A replay with an empty body would pass for the backend's whole response, which it is not.

**Test.** `takeovers::a_retry_can_tell_a_decline_from_a_success_when_the_response_is_too_large_to_store`, and `a_question_learns_an_unstored_errors_status_only_with_the_retry_secret`.

**Cost.** A third-party client that knows `completed` only by its 410 now sees the backend's error status.

**Left ([F1615](bug-F1615-large-grpc-failure-looks-paid.md)).** The ledger keeps only the HTTP status, and a failed gRPC call has 200. To keep gRPC's status takes another field in the record, which was not built.
`Status::Completed` has no status either, so a phone learns it from `resume`. Expected to fail: `takeovers::a_retry_can_tell_a_failed_grpc_call_from_a_success_when_the_response_is_too_large_to_store`.
