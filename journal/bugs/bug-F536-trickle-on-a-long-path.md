# F536: On a long path an app's own trickle passed for a policed link

**Cause.** A link counted as the limit if half a second's worth of bytes was unacknowledged. With a round trip of over 0.5 s, that much is always on its way.

**Fix.** A round trip's worth does not count as waiting.

**Test.** `tunnels::an_app_that_itself_sends_only_a_trickle_stays_on_quic`, now also at 550, 650 and 800 ms. It failed there without the fix.
