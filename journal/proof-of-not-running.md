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
The payment then ran twice. So a reset now counts only with one of two signs that it was the backend's own close:

| Sign | Covers | Why a relay that broke the connection does not give it |
| --- | --- | --- |
| A FIN came first, and the head was never acknowledged (`EPIPE` and `SIOCOUTQ`) | An idle close that crosses the request | It has acknowledged what it passed on |
| The same address refuses connections within 1.5 s | The accept queue and idle connections of a server that stops | It goes on accepting |

At first each request watched the port for itself. Under overload that left 1,361 of 40,000 in doubt, since connections that had overflowed the listen queue heard their reset seconds later, from the next
server. Now one refusal speaks for every request sent before it. Most of the rest had had their bodies released after 20 s with the head still unacknowledged, which could gain nothing, so those wait on.
A backend that is too overloaded to answer within `head_timeout` still leaves doubts.

An idle close that finds the head already in its buffer gives neither sign. So payments to plain backends take a new connection again, which is cheap, and those to TLS backends
take a used one only within a second of its last use. A server that restarts behind a listener that stays open can leave a payment to a TLS backend in doubt, where it used to be retried.

| Option | Why not |
| --- | --- |
| Never retry after the head has left | It needs no assumption at all, and gives up the table's first row. No proof can do both: a relay that passes the head on, says nothing, stops listening and resets looks exactly like gunicorn's accept queue |
| Hold the body a while after the 100, to see whether the handler answers without it | It misses a handler that acts first and reads later, or only sometimes |
| Hold back the head's last byte until the server is known to have accepted | Nothing shows that. A second connection behind it deadlocks a server with one worker |
| A harmless request pipelined ahead, whose `connection: close` disowns the payment | Twice the requests, and gunicorn's plain workers take one request a connection |

**What remains** is that first row's relay, in front of a handler that acts on an incomplete request. A relay that is merely killed closes with a FIN, unless it has set `SO_LINGER` to zero.
`expect_continue = false` rules it out.
A server that leaves out the 100 when the body has already come is never learnt, and keeps the old behaviour.

**A wrong guess.** The body first waited 5 s at most. On a machine so loaded that gunicorn's queue was longer than that, bodies went out unasked, and ten restarts left 3,120 of
40,000 payments in doubt with threads, and 10,904 without. The wait is now a third of `head_timeout`. That also lets a short `head_timeout` learn that a backend has stopped asking.

POSTs without a key use it only towards TLS backends. A plain connection is cheap, and `expect` upsets apps that pass their request's fields on.

## Descriptors

With the limit reached, a failed `connect` marked the backend unreachable while idle sockets held the descriptors for 30 s. Now `EMFILE` closes every idle connection in the
process and tries again for a second. A check every 100 ms does the same before the limit, so that clients and the ledger find room. It costs one `dup`, since the lowest
free number shows how many are in use.
