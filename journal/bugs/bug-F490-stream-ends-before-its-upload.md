# F490: A stream's response ended before its upload

A second reader found it, and no release has this form of it. A server that is no edge answered a declared stream whole and read on. The app saw a clean end and closed its client, which cut the upload, as in [F213](bug-F213-exit-before-the-upload.md).

**Cause.** The manual said that a stream's end means that its upload arrived, but only an edge saw to that. And an edge did not, if the upload had the type of an event stream.

**Fix.** The client and the edge both hold back a stream's end and trailers until the upload has arrived. gRPC is left out: its status says what arrived, and may come while the app keeps its side open.

**Cost.** An app must end its upload before it can read the response's end. Over HTTP/2 the end waits for a ping or two.

**Test.** `successes::a_streams_response_ends_only_after_its_upload` and the test after it, and `early_responses::an_upload_of_events_that_is_cut_fails_its_response`. All failed without the fix.

**Its test was wrong at first.** It failed once in CI, and in 12 of 60 runs side by side. In each of nine traced failures the server had all 40,000,000 bytes, over HTTP/1.1 with a
length. hyper's server then saw the close before it had let go of the body, and reported an incomplete message. The test now stops at the body's stated end.
