# F294: A response that flowed on a slow link was cut as stalled

The second core tester found it. With `body_timeout = "4s"` on a link of 100 kbit/s, a response of 375 KB was reset after 5 s, though the client never waited 1 s for data.

**Cause.** Over HTTP/3 only a write into the send buffer counted as progress. On a slow link the buffer takes many seconds to make room. With that mended the case still failed:
a payment's exchange had a timer of its own, and left behind a client that took no piece of 8 KiB in that time.

**Fix.** A stream remembers when the peer last acknowledged some of it, and a body has stalled only if that, too, is as long ago as the limit. It is the same code for uploads.
A payment leaves that judgement to the connection, unless its response is a stream, for which the connection would wait `stream_timeout`.

**Cost.** 8 bytes for each stream that is sending. A phone that keeps reading a trickle keeps its payment running for longer: each piece may now take `stream_timeout`.

**Test.** `deadlines::a_response_that_flows_on_a_slow_link_has_not_stalled`, which was cut after 11 KB before, and the edge's `slow_links`.
