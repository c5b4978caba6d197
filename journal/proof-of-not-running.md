# Proving that a payment did not run

**Problem.** Each payment took a new HTTP/1.1 connection, to avoid the race with an idle close. That did not cover a graceful restart, where
connections in the accept queue are reset unread, and it cost a TLS backend a handshake for each payment.

| Proof | Why not |
| --- | --- |
| A reset, since closing with unread bytes sends one | So does a sidecar or a firewall, after the backend has read it all |
| A FIN that does not acknowledge the request | A server may half-close and go on reading. It says nothing of the accept queue |
| A request ahead of the payment on the same connection | It shows that the connection was accepted, and leaves it idle, which is when a restart closes it |
| Hold every body until `100 Continue` | uvicorn sends 100 only when the app reads the body. A handler that needs no body runs without one, and a crash would then run it twice. A backend that ignores `expect` would delay every payment |
| Hold the body at endpoints that have been seen to ask | Chosen |

An endpoint is a method, host and path without its identifiers. Its first request sends `expect` with the body right behind, on a new connection, so
learning costs no wait and assumes nothing. A success without a 100 marks it for good. A 417 turns `expect` off for the backend.

Only a close by the backend is proof. We wanted to move a held payment away from a frozen backend too, but Node and gunicorn send 100 before any handler runs,
so their asking does not show that the handler needs the body. It could run on the head when the backend thaws.

| Three alternating runs of `bench/backends/run.py` | 00a40c0 | dd35804 |
| --- | --- | --- |
| In doubt of 40,000 over ten restarts: Node; gunicorn; with threads; uvicorn | 1-4; 56-59; 3-10; 1-5 | none |
| p99 at 4,000 payments a second: to four Node backends with TLS; without | 146-241 ms; 6-15 ms | 6-9 ms; 5-7 ms |

We checked that Node 20 writes its 100 before it calls the handler: one that killed its own process at once still got it out in 60 of 60 tries, with and without TLS.

**Two proofs together.** At first any close before the 100 counted. But on uvicorn a handler that reads its body only sometimes could act on the head, crash, and
run again elsewhere. A process that dies after reading all that was sent closes with a FIN, and one that never read it with a reset. So now the close must also be a reset, which may
follow a crossing FIN by up to 250 ms. Neither proof is enough alone, and each covers the other's hole.

**A reset from whom?** Both holes can open at once: a handler that acts without its body, and a relay or firewall that resets the connection after the head has passed and before a 100 has.
The audit's scene `resets` ran 8 of 1,848 payments two to four times.

The first cure counted a reset only if the port then refused connections, as it does when a server stops and does not when a relay breaks one connection (dcfcf7f). It kept restarts free of doubt, and
`resets` passed. We guessed that what remained was too exotic to matter. The audit then made the middlebox refuse connections for a moment too, as a firewall's `REJECT` rule does, and 4 of 1,990 payments ran twice.

No sign can do both jobs. A middlebox that passes the head on, says nothing and resets looks exactly like gunicorn's accept queue, so the edge can tell them apart only by knowing something about the handler.

| Option | Why not |
| --- | --- |
| Learn that, by holding the body a while after the 100 | It misses a handler that acts first and reads later, or only sometimes |
| Hold back the head's last byte until the server is known to have accepted | Nothing shows that. A second connection behind it deadlocks a server with one worker |
| A harmless request pipelined ahead, whose `connection: close` disowns the payment | Twice the requests, and gunicorn's plain workers take one request a connection |
| "The head was never acknowledged" | A firewall that loses its state drops the acknowledgement and resets the retransmission |
| **The operator says it: `backend_reads_body_first`** | Chosen. Any end of the connection is then proof while the body is held, and connections are reused |

By default the edge assumes nothing of handlers. Its one proof is that the backend's FIN came first, the head was never acknowledged, and a reset followed (`EPIPE` and `SIOCOUTQ`): an idle close that
crossed the request. A payment to a plain backend takes a new connection, and one to a TLS backend reuses one only within a second of its last use. **The price is that a graceful restart can leave
a few payments in doubt by default**, as in 0.1.0. A doubt costs an operator's time, and the alternative was a second charge.
That one proof was wrong too, and is gone ([F950](bugs/bug-F950-half-close-charges-twice.md)).

A body is also held for as long as the head is unacknowledged. Behind an overflowed listen queue, 3,700 of 40,000 bodies had gone out unasked after 20 s, and were in doubt when the reset came.
A server that leaves out the 100 when the body has already come is never learnt, and keeps the old behaviour.

**A wrong guess.** The body first waited 5 s at most. On a machine so loaded that gunicorn's queue was longer than that, bodies went out unasked, and ten restarts left 3,120 of
40,000 payments in doubt with threads, and 10,904 without. The wait is now a third of `head_timeout`. That also lets a short `head_timeout` learn that a backend has stopped asking.

POSTs without a key use it only towards TLS backends. A plain connection is cheap, and `expect` upsets apps that pass their request's fields on.

## Descriptors

With the limit reached, a failed `connect` marked the backend unreachable while idle sockets held the descriptors for 30 s. Now `EMFILE` closes every idle connection in the
process and tries again for a second. A check every 100 ms does the same before the limit, so that clients and the ledger find room. It costs one `dup`, since the lowest
free number shows how many are in use.
