# F1038: A spare name server that answered first emptied the pool

The outside test of other proxies' reported faults found it. Once the first server took 80 ms and the spare 30, every payment got 503.

**Cause.** hickory asks two servers at once, and the first NXDOMAIN or REFUSED ends the question.

**Fix.** Servers are asked one at a time, in order, and any failure goes on to the next. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** A first server that is silent holds a round up for 4 s.

**Test.** The edge's `names::a_spare_server_is_asked_only_when_the_first_has_no_answer`, which failed before.
