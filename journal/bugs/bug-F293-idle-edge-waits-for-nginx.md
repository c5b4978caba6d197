# F293: An idle edge takes 30 s to stop after a POST to nginx over HTTP/2

The third core tester found it. One POST of 3 bytes was enough. The wait is the fix of F174.

**Cause.** A drain waits for an HTTP/2 backend to close after the edge's GOAWAY, and nginx does not.

**No fix is possible.** Take two backends that ignore GOAWAY. The first reads a small body and answers. The second answers, and its handler reads
the body some seconds later, unless the connection has gone. HTTP/2 acknowledges no DATA frame, a server may put off its WINDOW_UPDATE for as
long as it likes, and a PING is answered below the handler. So the edge gets the same bytes from both. Closing at once loses the second's body
after its client had a success, which was F174. Waiting loses nothing, so the edge waits, and the manual now names nginx.

We rejected closing once a PING behind the GOAWAY is answered, a half-close, and trusting `backend_reads_body_first`. The second backend passes
all three.

**Cost.** Such a drain lasts until 30 s after the last write, within `drain_timeout`.

**Test.** `late_readers::a_drain_waits_until_an_http2_backend_has_closed_after_a_small_body` holds the wait in place.
