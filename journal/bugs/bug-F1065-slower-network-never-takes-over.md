# F1065: Requests never moved to a network whose round trip had grown

The outside test of the transport found it. With Wi-Fi dead and cellular up from 50 to 400 ms, all but small requests waited until their deadlines.

**Cause.** A path could take over only if it answered within a limit that followed the least round trip of its whole life.

**Fix.** A path takes over, however late, once it has answered a packet that left after the main path's was overdue. The limits follow the least round
trip of the last 4 to 8 s of use. Loss recovery keeps the lifelong one: letting that expire too failed the conformance test of RFC 9002 section 5.3.

**Test.** `changing_networks::a_network_that_has_slowed_still_takes_over_from_one_that_is_silent`.

**Cost.** A preferred network that stays slow for 8 s no longer counts as late, so it gets fewer copies on the other.
