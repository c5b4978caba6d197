# F120: A stalled upload ignored `body_timeout`, and the backend was blamed

The stress tester found it. A client stopped in mid-body. It got 504 at `head_timeout`, and the backend one more failure.

**Cause.** The wait for a head did not ask who owed bytes.

**Fix.** While the edge waits for the client, `body_timeout` applies. It ends in 408 `upload_stalled`, with the verdict
`unknown`, and counts against no backend.

**Cost.** None known.

**Test.** `late_readers::a_stalled_upload_ends_at_the_body_timeout_and_is_no_failure_of_the_backend`.
