# F124: Answered requests that were reset stayed in h2

The stress tester found it. A client that read nothing, and reset each request once it was answered, grew the edge by 282 MiB in 20 s.

**Cause.** h2 keeps a stream that is reset until the queue that it is in moves.

**Fix.** The server follows the frames that pass, and so knows which streams ended with a response unwritten. Each is charged to its connection for
good. At 1,024 the client is sent GOAWAY, and at 4,096 the connection ends. The first plan was to stop reading while writes are blocked. That misses
h2's second queue, in which a client that reads everything but gives no credit does the same.

**Cost.** A client that cancels many responses part-way needs a new connection after 1,024.

**Test.** The two `memory::a_client_that_resets_answers_and_*`, which grew by 18 and 19 MiB before.
