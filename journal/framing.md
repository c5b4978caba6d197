# Only framing shows a whole body or a clean connection

**Problem.** Five bugs came from trusting something other than HTTP's framing: that a HEAD has no body (F918), a TLS close (F924), that every server reads chunks (F925), an operator's word
about handlers (F934), and that written means delivered (F935).

| Question | Chosen | Rejected |
| --- | --- | --- |
| After a HEAD, 204 or 304 | Close, unless it states a length of 0. | A probe, since a stray body can pass for its answer. Trusting a 204 or 304 with no length: a server that writes whatever its app gives it adds no length either. Learning each backend's habit, since the first stray body has done its harm by then. |
| A stream with no length, for HTTP/1.1 | Take it whole, unless the pool states `reads_chunks`. If it stalls, the refusal names that setting. | 411 at once, which would fail every finite upload that works when it is held. Letting `streaming` imply chunks: it is also set only so that a close cancels. |
| When an upload has arrived | When the kernel counts no byte of it as unacknowledged. | Closing gently at the time limit, since the kernel still resets as soon as the backend writes on. |

**Cost.** An HTTP/1.1 backend that answers writes with a bare 204 gets a new connection for each. `content-length: 0`, a 200 or HTTP/2 avoids that. The cost has not been measured.

**Limits.** A server may discard a body that it has received once its request is cancelled, as HTTP/2 servers do. A backend that sends more than its stated length, and late, can still get its answers out of step.

A held stream that stalled first got 411, which no client retries, though a tunnel stalls it just as well. It now gets 408, as any other body does.
