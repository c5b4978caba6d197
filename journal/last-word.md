# No write ends in silence

**The problem.** A backend ran a POST, began its answer and died. The edge reset the HTTP/3 stream, which discarded the head that it had queued. Chromium takes a stream error before any head for broken QUIC, and sent the POST again over TCP, unseen by the page. An outside test with a real browser showed it. Reading the code then showed the same silence after a panic, a time limit, an eviction and the end of a drain. On 0.5.0, `interop/test_broken_writes.py` fails by alt-svc, on a lossy link and over HTTP/2, where h2 drops a queued head at a reset.

## Options

None was timed, since none touches a request that succeeds.

| Option | Why not |
| --- | --- |
| Have the proxy return a 502 on each path | It cannot see a panic, an eviction or a lost packet, and each new path would have to remember. |
| Hold every write's response until it is whole | Long answers and streams need their head first. |
| End the stream with FIN in place of a reset | With no length the part passes for the whole. Within a frame it is an error of the whole connection. |
| RESET_STREAM_AT, a draft extension of QUIC | Both ends must have it, and the browser is not ours. |
| Wait for QPACK's acknowledgement of the head | A head that uses no dynamic entry gets none. |
| **Wait for QUIC's acknowledgement, where requests are given up** | Chosen. |

## The design

Over HTTP/3 every request that is given up passes one function, `abort`. If it is a write that may have run, it gets a 502 there, or keeps the head that it has. The reset waits for three things:

- The head is acknowledged. The rest of the body need not be, so a slow link does not deliver megabytes of a failed response first.
- The encoder stream is acknowledged as far as it then was. A head that waits for inserts would be thrown away by the reset.
- An upload of a stated length has ended, or paused for 5 s. Chromium reads no head until its upload is over.

`close` gives all requests up in the same way, and waits up to 3 s for the heads. So drains and evictions needed no rule of their own. The 3 s are a judgement: in the seeded test, all of 150 closes on `city` delivered their heads within them.

Over TCP, order does the work of acknowledgements. An admitted write is a `Debt` of its connection. A failure, a panic or a close becomes a 502, or an error of the body that follows the head. A connection with debts stays up to 3 s.

**Larkwire's own client is left out.** It names itself in the handshake, and takes any reset for unknown. A 502 with `unknown` would also end a payment that a reset lets it retry at another edge.

## Cost

An evicted connection with an unanswered write keeps its send buffer for up to 3 s. A stop can take 3 s longer than `drain_timeout`. A broken response is reset one round trip later.

## Wrong guesses

- The outside test's note said that HTTP/2 was safe, since the POST ran once there. The head was lost there too, and only Chromium's rules hid that.
- The first HTTP/2 version waited for ever. `Observer` has a forwarding impl for `Rc`, and the new method fell to its empty default. An old test of stalled uploads caught it.
- The first test of an eviction hung. A worker looks at its budget only when something arrives, and the test sent nothing more.

## What is left

A killed edge says nothing, and a client that is out of reach hears nothing. That looks the same as a POST that was lost on its way, so only an idempotency key makes the repeat safe.
