# R21: curl 8.14 can hang over HTTP/3

It is entry 21 of [the recorded bugs](../recorded-bugs.md), from [ordinary-traffic](../ordinary-traffic.md). After a slow handshake, or one that lost a packet, its later requests get no answer. **It is open.**

**Cause.** That curl, on OpenSSL's QUIC, refers to table inserts that it never sends. It hangs behind nginx too, and curl 8.23 did not in 4,000 runs.

**No fix was tried** beyond the mitigation of 0.2.0. `blocked_streams = 0` avoids it, at the cost of every other client's compression.

**Test.** The case `leads/curl_withholds_its_encoder_stream.py`, expected to fail.
