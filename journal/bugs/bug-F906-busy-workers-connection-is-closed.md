# F906: A read that kept an HTTP/2 worker busy ran twice

The outside test of backends showed it, with four Node workers. Another client's event stream broke too.

**Cause.** A connection that ignored a ping for 1 s was closed if a new one opened, though another worker had answered that.

**Fix.** It is closed only if TCP is retransmitting too. A relay may acknowledge what it drops, so a read now pings a connection that has rested for 1 s,
as a write does.

**Cost.** One round trip to the backend for such a read. A read under way when such a relay fails waits for `head_timeout`.

**Test.** `silent_connections::a_busy_workers_connection_is_not_closed_though_other_workers_take_new_ones`.
