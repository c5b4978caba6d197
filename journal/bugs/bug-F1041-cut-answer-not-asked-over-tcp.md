# F1041: An answer that was cut in mid-record was not asked for over TCP

The outside test of other proxies' reported faults found it. 32 s after a name had moved to 40 addresses, payments still went to the old three.

**Cause.** hickory drops a datagram that it cannot parse, whatever its TC bit. Its `try_tcp_on_error` is read nowhere in 0.26.4.

**Fix.** A server that fails over UDP is asked over TCP. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** Such an answer takes 2 s.

**Test.** The edge's `names::an_answer_that_is_cut_in_mid_record_is_asked_for_over_tcp`, which failed before.
