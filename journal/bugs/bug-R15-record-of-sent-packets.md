# R15: A hostile peer grows the record of sent packets

It was on record from [the audit of QUIC](../quic-audit.md). A peer that acknowledges every other byte of 300 takes the record to 290,112 bytes. The
bound is 377,200, and 1.5 more for each unacknowledged byte.

The record is charged, so `memory_budget` holds, and under pressure such a connection is among the largest. But a connection's share leaves no
room for it, so it can pass `connection_memory`. And `Config::memory_bound` left it out.

**Fixed in part.** `record_bytes` states the bound beside the rule that keeps it, and `memory_bound` includes it.

**What we tried.** We took that bound out of each HTTP/3 connection's share beforehand. At the least `connection_memory` that is a third of the
share, and honest phones paid: `one_phone::with_the_least_memory_uploads_in_any_order_are_served_or_rejected_and_none_hangs` and
`payment_faults::one_phone_cannot_fill_the_edge_with_keyed_bodies` failed. We undid it. A shorter record was not tried, since a full one stops all
sending, and once stalled a connection for good.

**Test.** `bounds::the_record_of_tiny_frames_does_not_pile_up` checks that the record is reported, and keeps to the bound.
