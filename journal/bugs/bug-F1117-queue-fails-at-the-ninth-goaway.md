# F1117: Queued requests failed at a healthy server's ninth GOAWAY

The second outside test of clients showed it: 155 of 3,000, at an nginx that takes 100 on each connection.

**Cause.** Each counted as a connection that the request may have brought down.

**Fix.** A request that was not processed, on a connection that served others, goes on until its deadline.

**Cost.** After the eighth time it pauses for 100 ms, so that it cannot dial in a tight loop.

**Test.** `other_servers::requests_that_wait_for_a_stream_outlast_any_number_of_graceful_closes`.
