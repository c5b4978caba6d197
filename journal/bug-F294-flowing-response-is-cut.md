# F294: A response that flowed on a slow link was cut as stalled

The second core tester found it. With `body_timeout = "4s"` on a link of 100 kbit/s, a response of 375 KB was reset after 5 s, though the client never waited 1 s for data.

**Cause.** Over HTTP/3 only a write into the send buffer counted as progress. On a slow link the buffer takes many seconds to make room.

**Fix.** A stream remembers when the peer last acknowledged some of it, and a body has stalled only if that, too, is as long ago as the limit. It is the same code for uploads.

**Cost.** 8 bytes for each stream that is sending.

**Test.** `deadlines::a_response_that_flows_on_a_slow_link_has_not_stalled`, which was cut after 11 KB before.
