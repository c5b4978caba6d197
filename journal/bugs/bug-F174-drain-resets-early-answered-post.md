# F174: A drain reset a small POST that had been answered early

The trust tester found it. An HTTP/2 backend answered, and found a reset in place of the body 2 s later.

**Cause.** Only a large body's connection lingered, and a drain waited for none.

**Fix.** Any answered body makes its connection linger, and a drain waits within `drain_timeout`. Over HTTP/2 it sends GOAWAY
and waits for the close. Over HTTP/1.1 it sends a probe behind the body, and waits for the answer.

**Cost.** A drain takes up to 30 s longer if an HTTP/2 backend ignores GOAWAY.

**Test.** `late_readers::a_drain_waits_until_an_http2_backend_has_closed_after_a_small_body` and
`a_drain_waits_until_an_http1_backend_has_moved_on_from_a_body`.
