# F1083: Wi-Fi that returned after a long outage went unused for up to 45 s

The outside test of the transport found it. Traffic stayed on cellular.

**Cause.** The gap between pings was a quarter of the silence, with no bound.

**Fix.** On the preferred network it is 4 s at most. Pings still leave only beside other traffic.

**Test.** `changing_networks::wi_fi_is_soon_used_again_however_long_it_was_silent`.

**Cost.** A ping every 4 s on dead Wi-Fi, while the client is busy.
