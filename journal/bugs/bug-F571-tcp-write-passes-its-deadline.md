# F571: Over TCP a write could take twice its deadline

The simulation of faults met it at seed 215, where a write ended 1.9 s late.

**Cause.** An upload's progress starts the wait for a head again. The first piece is taken only once there is a stream, so the wait for that stream was given back.

**Fix.** That wait is taken off the limit, as over HTTP/3. Over HTTP/1.1 the same holds for a dial, and a deadline that passes during one now gives "not processed".

**Test.** `writes::the_wait_for_a_stream_counts_towards_the_deadline`. Without the fix a deadline of 8 s took 12.9 s over HTTP/2.
