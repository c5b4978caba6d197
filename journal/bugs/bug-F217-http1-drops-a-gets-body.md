# F217: Over HTTP/1.1, a GET's streamed body was left out

The second client tester found it. A search got 200 for an empty query. A request that was marked as HTTP/3 also made hyper panic.

**Cause.** hyper takes a GET of no stated length to have no body, and has no case for that version.

**Fix.** A body of unknown length is declared as chunked, and the version that an app has written is dropped.

**Cost.** None.

**Test.** `wires::a_get_keeps_a_streamed_body_over_http1` and
`wires::the_version_that_an_app_has_written_on_a_request_is_of_no_account`.
