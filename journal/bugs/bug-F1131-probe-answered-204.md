# F1131: a backend that answers OPTIONS with 204 got a connection for each write

The second outside test of the edge found it. 100 POSTs took 100 connections to Node.

**Cause.** The fix of F918 closed a connection after any bare 204, also the probe's.

**Fix.** The probe's 204 is trusted. The check sends probes in a row, so a backend that adds a body to them fails it.

**Test.** `reuse::a_204_passes_the_check_unless_a_body_follows_it`.

**Cost.** None.
