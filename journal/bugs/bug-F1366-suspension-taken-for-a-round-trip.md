# F1366: a suspension is taken for the second path's round trip

`rough_trips` found it, in 2 of 12,000 trips.

**How it showed.** An app was suspended, then moved to its other network, and its edge died. The client did not suspect the edge for as long again as it had been suspended. After a suspension of 10 s, a read took 21 s.

**Cause.** A connection tells a suspension by a timer that is late. No timer waits for the answer to a second path's ping, so one that lay unread became the congestion controller's round trip, by which the client judges silence. The loss timers' own estimate refused the same sample, as one that had waited out an outage.

**Fix.** On a second path the controller refuses those samples too. On the main path it still takes them, since a timer is running there, and they tell of a radio that stalls.

**Test.** `changing_networks::a_suspension_is_not_taken_for_the_second_paths_round_trip`.

**Cost.** A stall of the second path, of 1.5 s beyond a probe timeout, no longer counts in its round trip.
