# F259: TCP phones that vanished from an event stream were kept for 15 minutes

The server's fix tester found it. 191 of them filled a budget of 64 MiB, and new phones were refused. The fix of F137 had caused
it, and no release has it.

**Cause.** `TCP_USER_TIMEOUT` was cleared for good once a response allowed a long pause, and small ticks never made a write wait.

**Fix.** It is cleared only while a write waits, and set again with the next one that succeeds.

**Cost.** A live client that keeps its window closed for 60 s is still cut if no write waits meanwhile, which takes less than 32
KiB being left to send. One that vanishes while a write waits is left to the response's limit or the kernel's count. Asking the
kernel whether data is unacknowledged would tell both apart, and was not tried.

**Test.** `pauses::a_client_that_vanishes_from_a_ticking_stream_is_dropped_at_the_silence_limit`.
