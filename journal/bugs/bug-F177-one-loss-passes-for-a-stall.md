# F177: After a stall, one lost packet held up all bulk responses

The wire tester found it. On a link that had stalled two seconds before, the loss of a tile's last packet delayed thirty later
tiles by 80 to 150 ms.

**Cause.** A sender holds bulk data back while its oldest packet is overdue, and after a stall that takes only 0.4 round trips.

**Fix.** A stall now needs two overdue packets, and probes of the MTU do not count. One lost acknowledgement leaves several
packets overdue, so an ACK frame that left alone and answered several packets goes once more with the next packet that leaves.

A first version repeated that frame until it had left with other frames. A packet that was too full for both then sent bare
acknowledgements without end, which the seeded peers and three simulations caught.

**Cost.** In the simulator (100 phones for 60 s, two seeds, geometric means over the six recorded links), the first version sent
1.0% more bytes up. Its medians were 0.1% lower for small requests and 0.8% for tiles, and its p99s 2.1% and 0.5% lower. The final
version was measured together with F139, and is within 0.4% of the first.

**Test.** `one_loss::on_a_link_that_has_stalled_a_lost_packet_or_acknowledgement_holds_up_no_later_tiles`.
