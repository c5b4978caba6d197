# F917: `close` missed a connection that took no new requests

The outside test of phones showed it: events still came after `close`, and a drain took 30 s.

**Cause.** `Route::links` left such connections out.

**Fix.** It lists them all, and they close side by side.

**Cost.** None is known.

**Test.** `refusals::close_also_ends_a_connection_that_takes_no_new_requests`.
