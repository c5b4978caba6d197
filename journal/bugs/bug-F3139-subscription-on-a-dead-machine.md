# F3139: a subscription got no events for an hour after its backend's machine died

The outside test of others' bug reports found it.

**Cause.** Nothing was sent on a quiet connection to a backend, so nothing showed that it was dead.

**Fix.** Those sockets have TCP keepalive. Ending streams at an ejection, or with more pings, would also end those of a backend
that is only paused.

**Cost.** A probe every 15 s on each quiet connection. A cut of over 25 s between edge and backend can end quiet connections. One
that has unacknowledged bytes still waits for the kernel's own limit.

**Test.** `the_kernel_looks_for_a_dead_machine_within_a_minute`.
