# F880, F881: A stream that was refused had run

The test of [proxies that repeat a write](../proxies.md) got a second edge, in another region, and new phones then paid twice behind HAProxy 2.6. The proxy had repeated nothing.

| HAProxy, with no retry set | Result, also with 0.3.0 |
| --- | --- |
| Between a phone and its edges (F880) | The client sent a POST with no key twice |
| Between an edge and its app, over HTTP/2 (F881) | The edge sent a payment twice under one key, and a POST with no key too |

**Cause.** RFC 9113 section 8.7 says that a stream which is reset with `REFUSED_STREAM` was not processed, and both believed it. When a reused connection to its server breaks, HAProxy aborts the client's stream,
and picks that code because it has sent no response yet. Its makers [mean it so](https://github.com/haproxy/haproxy/issues/3414), to have browsers retry. A phone that went on to another region's edge then drew a new key. With one edge the same key went again and was replayed, so the first runs looked right.

**Fix.** No reset of an HTTP/2 stream is proof. A GOAWAY that leaves a stream out still is, since the part that reads the streams writes it.
Believing the code only while a body was unsent, or only from Larkwire, would have added a rule for a rare case: both ends keep to the peer's limit on streams, which is the usual reason for it.

**Cost.** A write that a server truly refuses in this way ends as unknown, and at a backend a payment is left in doubt. Reads are still sent again. HTTP/3's `H3_REQUEST_REJECTED` is still believed. It was not tried with a proxy.

**Tests.** The edge's `http2::no_write_is_sent_again_after_a_reset_whatever_its_code`, and the client's `http2::a_refused_stream_has_only_a_read_sent_again`. Both failed before.
