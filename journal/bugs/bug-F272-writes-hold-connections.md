# F272: Each HTTP/1.1 write held its backend connection for a second

The third core tester found it. One client paid one payment at a time, and uvicorn with a limit of 30 connections refused 201 of
300. The fix of F173 caused it.

**Cause.** An answered write kept its connection for a second before the probe, up to 32 at once for each edge.

**Fix.** The probe follows at once, so a connection is held only while its handler runs. The wait, the two limits and the ranking
of connections are deleted.

**Cost.** See [F173](bug-F173-early-answered-post-is-closed.md).

**Test.** `late_readers::writes_in_turn_hold_few_of_a_backends_connections_at_once`.
