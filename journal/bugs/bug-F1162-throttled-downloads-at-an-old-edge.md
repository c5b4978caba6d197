# F1162: Throttled downloads stay on UDP at an edge of 0.4.0 (open)

The outside test of the client's fixes found it. It also shows with no edge named.

**Cause.** Since [F905](bug-F905-speed-test-repeats-reads.md), a download is measured with padding, which such servers do not send.

**Why it is open.** Only a long answer tells a policer from a slow link, and such a server sends one only for a request of the app's. We weighed three ways, and built none:

- Fetching open reads again is F905, which lost messages.
- Moving to TCP unmeasured repeats those reads too, and sends a slow or lossy link to the transport that is worse there.
- Fetching again only responses that declare themselves cacheable is safe, but leaves all others as they are. It is the next thing to try.

**Test.** The case `phone/new_phone_stays_on_throttled_udp_at_an_old_edge.py`, expected to fail.
