# F1159: Queued requests failed where GOAWAY came before any response

A later outside test of phones showed it: up to 151 of 700, at nginx with a backend that took 50 ms.

**Cause.** A connection counted against its queued requests unless it had already served one.

**Fix.** A request that a retired connection did not process goes on until its deadline. Its pause doubles every eighth time, from 100 ms to 2 s.

**Cost.** At a server that turns everything away with GOAWAY, a request fails near its deadline, and not after nine connections.

**Test.** `other_servers::queued_requests_outlast_graceful_closes_that_come_before_any_response`.
