# F1082: After a tunnel, the connection no longer left crawling Wi-Fi

The outside test of the transport found it. Forty tiles took 10 to 28 s beside idle cellular.

**Cause.** Cellular had failed in the tunnel, and nothing sent it the pings that end a trial.

**Fix.** A main path that crawls starts those pings. Sending them always would spend metered bytes for nothing.

**Test.** `changing_networks::crawling_wi_fi_is_left_for_a_network_that_once_failed_in_a_tunnel`.

**Cost.** A few pings.
