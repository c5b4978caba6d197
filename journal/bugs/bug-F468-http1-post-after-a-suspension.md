# F468: Over HTTP/1.1, the first POST after a suspension can end as unknown

The tester of the clients found it. A server closed its idle connections while the apps were suspended, and about a quarter of the POSTs at waking ended as unknown. Over HTTP/2, none of 40 did.

**Cause.** The pool gives out any connection that it has not yet seen close. The check that ended F184 knows only QUIC's idle timeout.

**Not tried.** Giving a write no connection that has rested for over a second or two, or looking at the socket first.

**Test.** The case `leads/http1_post_after_a_suspension_is_unknown.py`, which races.

**Later.** A write takes no connection that has rested for a second, by either clock. `reach::over_http1_a_write_takes_no_connection_that_has_rested` holds it shut.
