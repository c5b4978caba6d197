# F1158: A latest value on a streaming route got no head

A later outside test of phones showed it, with a response of one line a second.

**Cause.** The wait for a named write's end knew streams only by their type, and missed the route's `larkwire-stream`.

**Fix.** All writes share one test for a stream.

**Cost.** As with other streams, the head frees the name.

**Test.** `latest::one_whose_route_declares_a_stream_gets_its_head_at_once`.
