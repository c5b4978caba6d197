# F173: An early-answered POST's connection was closed at once

The trust tester found it. aiohttp answered 202, and lost the body that it read 0.3 s later.

**Cause.** A write was its connection's last, and the connection closed with the response.

**Fix.** It stays open until the backend closes it, for 30 s at most. Nothing on the wire shows that a small body has been read.
`connection: close` was rejected without a trial, as it lets a server close first or leave its response unframed. So was a probe
after each write, which doubles the requests.

An edge keeps 256 of them for a backend, and those that were answered with 202 or seen to be early go last. Under more load than
that, a backend that discards an unread body with its connection has less than 30 s.

**Cost.** Up to 256 idle connections for each backend. Not measured.

**Test.** `late_readers::an_answered_writes_connection_stays_open_for_a_backend_that_reads_late`.
