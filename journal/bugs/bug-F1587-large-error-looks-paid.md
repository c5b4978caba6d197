# F1587: An error that is too large to store looks paid (open)

The fix of [F1196](bug-F1196-decline-looks-paid.md) left it. After a 402 of over 64 KiB, a retry gets 410 `completed`, as after a success.

**Cause.** The ledger keeps the status, but the edge has one answer for every result with no response.

**Not fixed.** A replay with an empty body would be another response than the backend's. The ledger also reports a result as unstored to another user's login, who must not learn its status. No fix was built.

**Test.** Expected to fail: `takeovers::a_retry_can_tell_a_decline_from_a_success_when_the_response_is_too_large_to_store`.
