# F1052: A take-over cut a short request on a kept HTTP/1.1 connection

The outside test of take-overs found it. A write of 3 s, sent 29 s after a take-over, ran and got no answer.

**Cause.** An idle connection took requests until the old edge's last moment.

**Fix.** It is closed once half of `drain_timeout` has passed, which is HTTP/3's last call too.

**Cost.** A pool dials again 14 s sooner.

**Test.** `drains::a_retiring_server_closes_an_idle_http1_connection_while_a_request_would_still_have_time`.

**Limit.** A request that begins just before that close has only the other half. One can also [cross the close](bug-F134-drain-of-a-begun-head.md), whenever that comes, and is then not run.
