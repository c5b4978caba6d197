# F173: An early-answered POST's connection was closed at once

The trust tester found it. aiohttp answered 202, and lost the body that it read 0.3 s later.

**Cause.** A write was its connection's last, and the connection closed with the response.

**Fix.** It stays open until the backend closes it, for 30 s at most. Nothing on the wire shows that a small body has been read.
`connection: close` was rejected without a trial, as it lets a server close first or leave its response unframed. So was a probe
after each write, which doubles the requests.

That first fix caused a worse bug, which the edge's fix tester found. Every successful write idled for 30 s, so the 100th filled
waitress or WEBrick, and all service stopped for 27 s. The probe is used after all, a second after the answer, and its answer closes
the connection. An edge keeps 256 connections for a backend, of which 32 for answers that were neither a 202 nor seen to be early.
Under more load than that, a backend that discards an unread body with its connection has less time.

**Cost.** Each write holds a connection for a second more. Up to about 32 writes a second from one edge to one backend, or 256 of
those answered with 202, each is followed by a probe. Not measured.

**Test.** `late_readers::an_answered_writes_connection_stays_open_for_a_backend_that_reads_late`.
`late_readers::answered_writes_do_not_use_up_a_backends_connections` fails on the first fix.

## No count closes a connection

The limits of 32 and 256 were themselves the rest of this bug: past them the oldest connection was closed, read or not. They are
gone, and so is the second's wait ([F272](bug-F272-writes-hold-connections.md)). The probe follows the answer at once, and only
its answer, the backend's close or 30 s ends the connection. A shortage of descriptors no longer closes one either. Using the
connection for another client's read in place of the probe was rejected: that read would wait for the late handler, or be taken
for part of its body.

**Cost.** One `OPTIONS /` for each successful write with a body, at any rate, to a backend that keeps connections alive.
`late_readers::no_number_of_later_writes_closes_the_connection_of_a_backend_that_has_yet_to_read` fails without the change.
