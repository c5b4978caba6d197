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

## An acknowledged head is not a read head (F2601)

The browser's test failed once in CI: order 10 of 30 ran twice. With the edge at real-time priority on the browser's one core, 1 of 400 broken orders ran twice, and the browser's own log gave the cause. Chromium acknowledged the head inside its loop that reads packets, and queued a task to hand the head to the request. The edge's reset came 0.2 ms later, and the same loop read it before that task ran. The request saw a stream error and no head, and started again over TCP. A close or the end of a drain could win the same race.

| Option | Why not |
| --- | --- |
| Wait for QPACK's acknowledgement | The log shows it leaving in the same packet, before the task. |
| Wait for flow-control credit, which does follow reads | A client sends it only after half a window. |
| A ping after the head's acknowledgement, and then 10 ms | It outlasts one read loop, but not a queue of other tasks. It needs a timer all the same, and a close would wait for every idle browser to answer. |
| **Wait 500 ms after the acknowledgement** | Chosen. One rule serves resets, closes and drains. |

With 16 orders open at a time, the old edge repeated four or more of 3,000 in each of three runs, and the new one none in three. This is a judgement by time, since no frame states the fact. docs/limits.md says what is left. `a_client_has_time_to_read_a_head_that_it_has_acknowledged` failed before the change.

## Cost

An evicted connection with an unanswered write keeps its send buffer for up to 3 s. A stop can take 3 s longer than `drain_timeout`. A broken response is reset one round trip and 500 ms later. A drain or a close waits 500 ms more for a third party that has written.

## Wrong guesses

- The outside test's note said that HTTP/2 was safe, since the POST ran once there. The head was lost there too, and only Chromium's rules hid that.
- The first HTTP/2 version waited for ever. `Observer` has a forwarding impl for `Rc`, and the new method fell to its empty default. An old test of stalled uploads caught it.
- The first test of an eviction hung. A worker looks at its budget only when something arrives, and the test sent nothing more.

## What is left

A killed edge says nothing, and a client that is out of reach hears nothing. That looks the same as a POST that was lost on its way, so only an idempotency key makes the repeat safe.
