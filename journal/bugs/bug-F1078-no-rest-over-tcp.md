# F1078: Over TCP a write after a rest was never held

The outside test of the phone found it. It ended as unknown on a connection that the edge had lost.

**Cause.** The client relied on the kernel to tell of a connection's end, which a reboot does not send.

**Fix.** Over HTTP/2 the write waits for a PING's answer, by the same rule as over QUIC. HTTP/1.1 has no ping, and a stranger's gRPC server is not
sent one.

**Test.** `restarts` in `client_over_http2`.

**Cost.** A round trip for such a write.
