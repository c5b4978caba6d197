# F123: Credit of one byte cost 300

The stress tester found it. One connection that gave credit a byte at a time, and read nothing, took 600 MiB in 4 s.

**Cause.** Each grant queued a frame, and h2's limit counts only payload.

**Fix.** At most four frames of a stream wait in h2. Each keeps its place until h2 drops its bytes. The client's uploads and those to backends use the
same code. Waiting for larger credit was rejected, since a small window would never give it. The case grows by 3 MiB.

**Cost.** A stream of short messages is written four at a time. That was not measured.

**Test.** `memory::credit_that_comes_a_byte_at_a_time_takes_no_memory`.
