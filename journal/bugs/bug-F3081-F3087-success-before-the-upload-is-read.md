# A client got 200 for an upload that its backend then lost

The check of recorded limits found it for third parties and HTTP/2 backends (F3081). The check of reopened bugs found it for apps
and Node's HTTP/1.1 server (F3087). The handler began its 200, and read later than `body_timeout`.

**Cause.** The edge passed the head on once the body was written. When it later cut the exchange, the backend's server dropped
what the handler had not read.

**Fix.** A write's success waits in the spool for its response's end, or becomes a 504 or a 502. One that is passed on sooner does
not say `larkwire-upload: over`. See [the design](../whole-successes.md).

**Cost.** The answer to an ordinary write with a body no longer streams, unless it is an event stream or its request is declared a
stream.

**Test.** `a_success_that_stays_open_becomes_a_504_for_any_client_and_backend`,
`a_success_that_is_too_long_to_hold_comes_whole_and_does_not_say_that_the_upload_is_over`.
