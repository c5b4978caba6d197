# How requests reach the state machine, and packets reach a worker

**Problem.** An edge has 30,000 mostly idle connections, a phone has one, and both need the same stream plumbing. Bodies must be
`Send`, since hyper and axum require it.

**One driver.** A `Driver` owns a socket, an endpoint and one ordered set of timers. Each connection sits behind its own lock, which
requests take to call the state machine directly. So an idle connection has no task and no tokio timer, and no body crosses a
channel. A client is a driver with one connection. A task for each connection with channels to its requests was considered and not
built. Packets, timers and requests only put a connection in line, and the driver deals with them all in one visit;
[edge-cpu.md](edge-cpu.md) measures that.

**Steering.** A worker number in the connection ID would make a phone linkable by that many bits, and classic BPF cannot decrypt
one. So the kernel hashes the ID with a secret key, and each worker counts through nonces until an encrypted ID hashes to itself.
The same rule covers a client's first made-up ID. The worker checks the hash again: a misrouted packet would otherwise earn a valid
stateless reset. For the same reason reset keys are per edge, although the secret is the fleet's.

**Memory.** The worst case of a default connection times 30,000 is far beyond any edge, so later connections are offered less, and
whatever can be refused is lent from a pool. The first version charged only response bytes already written. Its test failed with
18.7 MB accounted in a 16.8 MB budget, because all requests of one turn write before any is charged. Now the whole send buffer is
charged while a connection is busy.

**Key exchange.** callgrind showed 11 million instructions of P-384 in each handshake. Putting X25519 first made it worse: a rustls
server ranks P-384 higher whatever the order, and sent every client a HelloRetryRequest. P-384 is now left out, and a test counts the
round trips. X25519MLKEM768 was tried in the simulator, with 3,000 cold phones making one request each:

| Link | Group | p50, ms | p99, ms | kB up / down a phone |
| --- | --- | --- | --- | --- |
| `city` | X25519 | 278 | 808 | 3.4 / 4.7 |
| `city` | hybrid | 292 | 748 | 6.8 / 6.8 |
| `rural` | X25519 | 722 | 3,238 | 7.2 / 8.4 |
| `rural` | hybrid | 772 | 2,562 | 13.3 / 13.4 |

The guess that a two-packet hello would hurt the tail was wrong. It is still off, because its CPU cost in a reconnect storm and its
size in the phone library are unmeasured. It is the better default if those are small.
