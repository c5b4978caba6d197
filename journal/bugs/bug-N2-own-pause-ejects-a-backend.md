# N2: An edge's own pause could eject a healthy backend

It was on the list of recorded bugs. A backend that has failed its probe gets no payments.

**Cause.** The limits on a probe and on a new connection, and the monitor's measure of silence, all counted time in which the edge did not run.

**Fix.** The two limits count a pause as one look of eight, as those on bodies do. The monitor's clock moves by at most 150 ms between two looks.

**Cost.** Those limits are 50 ms longer. An edge that is starved of CPU notices a frozen backend later.

**Test.** `own_pauses::a_pause_of_the_edge_fails_no_probe`. The monitor's clock and the limit on a connection have no test of their own.
