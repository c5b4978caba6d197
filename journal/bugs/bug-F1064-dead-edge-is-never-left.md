# F1064: After a suspension or a slow spell, a phone never left a dead edge

The outside test that records requests under faults found it. Reads failed at their deadlines, though the other edge was healthy.

**Cause.** Another edge's answer counted as evidence for 1.5 s, and the silent edge's pings were given a smoothed round trip. With an estimate over
1.5 s nothing was ever proved. An acknowledgement that had lain in a suspended app's socket counted as a round trip.

**Fix.** Evidence lasts 1.5 s beyond that wait, or beyond the other edge's last round trip. QUIC notes a timer that is a second late, and times no
packet that left before. The seeded trips showed the same mistake in the handshake, in 7 of 600.

**Test.** The first two in `changing_links`, and `rough_trips`, where 11 of 40 trips failed before.

**Cost.** One comparison in each call. After a slow spell a dead edge still takes two of the old round trips to notice.
