# F133: A suspended app never got the last GOAWAY

The record tester found it. An app on TCP that slept through a drain got unknown for its next POST, for up to 20 of 20 phones.

**Cause.** h2 names the last stream only once its PING is answered, and the connection was dropped without that.

**Fix.** The last GOAWAY is sent when that wait ends, when the drain does, and on eviction, if the socket takes it. The socket stays open until the
client closes or the drain ends.

**Cost.** A sleeping app makes a drain take all of `drain_timeout`.

**Test.** `drains::an_http2_client_that_sleeps_through_a_drain_finds_the_last_stream_named`.
