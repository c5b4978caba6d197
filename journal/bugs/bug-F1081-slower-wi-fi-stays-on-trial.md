# F1081: Wi-Fi that returned with a longer round trip never got its traffic back

The outside test of the transport found it. Downloads were still metered after 30 s of sound Wi-Fi.

**Cause.** Each answer was late by the path's lifelong least round trip, and began its trial again.

**Fix.** That of [F1065](bug-F1065-slower-network-never-takes-over.md): the least round trip expires.

**Test.** `changing_networks::wi_fi_that_returns_with_a_longer_round_trip_gets_its_traffic_back`.

**Cost.** None beyond that fix's.
