# F1074: Over TCP, an upload whose link slowed was taken for a dead edge

The outside test of the phone found it. The upload ended as unknown after 16 s, while its bytes were being acknowledged.

**Cause.** The client saw life only in reads, and in a full buffer that took more. Neither happens while the kernel repairs a large flight.

**Fix.** While bytes are on their way, the client asks the kernel every 750 ms how many are unacknowledged. A backlog that has shrunk and not ended is life.
One that has ended is not, since a frozen edge's kernel acknowledges too.

**Test.** `evidence::a_server_is_suspected_only_once_its_tcp_stops_taking_an_upload`.

**Cost.** A timer and two system calls for each 750 ms of sending.

**Limits.** Only Linux and Android are asked. Apple's systems have `SO_NWRITE`, which we could not run.
