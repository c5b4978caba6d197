# F1084: One lost packet delayed other streams past the allowance

The test loses each of 1,350 packets in turn, and allows other streams to slip by 34.5 ms. It passed at 120 ms, and failed at 12 of the 17 round trips from 116 to 132.

**The wrong guess** was that standard QPACK caused it. None of the delayed requests that were traced had waited for an insert, and compact mode had the same fault at 100 and 110 ms. A trace of the edge's congestion controller showed three causes.

| Slip | Cause | Now | Cases left at 14 round trips from 112 to 140 |
| --- | --- | --- | --- |
| A tile, by 100 to 137 ms | A new flow that gets little of the link all but stops for a round trip, to make way for others. It judged that by its pace, which dips while it works off its own queue. A loss moved the end of the second round into such a dip. | It judges by the measured rate. | 60 |
| A tile, by 35 to 40 ms | A burst starts cautiously, but only if the connection had been wholly idle. With a ride update every 100 ms it never was, unless a loss made a gap. | A load ends after a round trip of only small packets. | 7, all of the next kind (counted before the wait of a round trip was added) |
| A ride update, by 35 to 45 ms | The lost packet had the inserts of all 60 first tiles. They came 140 ms late, and so did the queue of the sender's first probe. | A limit | |

**The limit.** In one run the link passes just what the sender has measured, and in the other twice as much. The sender sees the same until a round trip after it has sent faster, so it either makes a queue in the first or never uses the second.
A burst that is asked for late, with no loss, puts that queue in front of the same ride update. The sweep therefore compares ride updates with such a run when that one packet is lost, and with the lossless run otherwise.

**Tried and dropped.**

- Treating the end of a load as idleness in full, which also clears the rate's averages: 137 cases in place of 7.
- Ending a load at its own last acknowledgement. It then ended inside bursts too, and tiles beside a slow phone took 790 ms, over the 789 that `busy` allows.
- Ending the first probe once the predicted queue is a fifth of a round trip. It left 4 cases of the third kind, and made 3 new ones.

**Cost.** On `city`, `rural` and a walking radio, two seeds each, the p99 of small requests moved by under 0.6% and that of tiles by under 1.3%, either way.

**Test.** `isolation::standard_mode_isolates_each_loss_at_other_round_trips_too`, and `a_burst_that_a_loss_has_made_late_delays_a_ride_as_one_that_is_asked_for_late_does` for the limit.
