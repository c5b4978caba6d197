# R21: curl 8.14 can hang over HTTP/3

It is entry 21 of [the recorded bugs](../recorded-bugs.md), from [ordinary-traffic](../ordinary-traffic.md). After a slow handshake, or one that lost a packet, its later requests get no answer. **It is open.**

**Cause.** That curl, on OpenSSL's QUIC, refers to table inserts that it never sends. It hangs behind nginx too, and curl 8.23 did not in 4,000 runs.

**Tried and not taken:** offering no blocked streams to any third-party client. `larkwire sim --phones 100 --seconds 20 --link city --standard`, one seed,
with Larkwire's standard encoder in a browser's place:

| Blocked streams | Header bytes, median / mean | Uplink, MB | Small p99, ms | The same from a cold start |
| --- | --- | --- | --- | --- |
| 512 | 122 / 130 | 4.4 | 1,018 | 122 / 128, 4.3 MB, 1,626 ms |
| 0 | 138 / 225 | 6.2 | 909 | 138 / 247, 6.6 MB, 1,874 ms |

Every browser would send two fifths to a half more on its uplink, for one build of one client that hangs behind nginx too.

**Test.** The case `leads/curl_withholds_its_encoder_stream.py`, expected to fail.
