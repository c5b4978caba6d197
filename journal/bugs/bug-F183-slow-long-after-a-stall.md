# F183: One stall made a burst 20 s later four times as slow

The wire tester found it. The downlink stalled for 2 s during one small tile, and forty tiles then took 3.5 s in place of 0.85.

**Cause.** A stall counts for only a part of the rate's average, but the average is emptied when the sender is idle. So the stall was the whole
estimate, which is kept for 60 s.

**Fix.** A first sample that spans a stall is dropped. If the link has really slowed, the next one shows it.

**Cost.** In the simulator (100 phones for 60 s, two seeds, geometric means over the six recorded links) the p99 of small requests is 1.0% higher. Other
waits and the bytes are within 0.2%.

**Test.** `comeback::a_stall_during_one_small_response_does_not_slow_a_later_burst`. At 120 ms the burst took 1.67 s, and now takes 0.55.
