# F1063: a 431, or a 400 for a first line, was in no log or metric

The outside test of upgrades found it, with 70 kB of cookies.

**Cause.** The server answers such a head itself, and only the edge's service logged and counted.

**Fix.** The server counts those answers on all three protocols, and writes their lines if the access log is on. A malformed request that gets a reset and no answer is still not counted.

**Test.** `logging::a_head_that_cannot_be_read_is_counted_and_is_in_the_access_log_if_that_is_on`, over TCP. It was written after the fix, and fails with the counting and logging taken out. HTTP/3 was tried once, with aioquic.

**Cost.** One counter is read at each visit of an HTTP/3 connection. Not measured.
