# F196: a small streamed receipt was lost to a pause or to its age

The second core tester found it. A retry got 410 or 502.

**Cause.** Storing was given up by total age, and after a pause the timer won over the socket.

**Fix.** As for [F59](bug-F59-slow-response-left-in-doubt.md) and [F159](bug-F159-woken-edge-times-out.md).

**Cost.** None of its own.

**Test.** `retries::a_keyed_stream_of_any_type_outlasts_the_body_timeout`, and the second half of F159's test, which still
failed when only the head's timer had been fixed.
