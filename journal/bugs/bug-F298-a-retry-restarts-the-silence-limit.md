# F298: A retry waited out the whole silence limit again

The audit found it once: a tile ended 31.8 s into a blackout, where its sibling ended at 30.0 s. The client's tests over HTTP/2
then showed a payment that took up to 3 s too long.

**Cause.** A connection counts the limit from the start of each stream. So an attempt that left during a silence had a new one. Over
TCP, the 2 s that it took to give up on a silent detour were not counted at all. We first took the tile for a quiet stream.

**Fix.** The call keeps the time since which it has waited, and a retry ends when the limit has passed from then, if its link is
silent and has not been heard since the retry left. A pause that the edge asked for with `retry-after` counts only if other requests
showed the silence meanwhile. After a suspension the wait begins anew.

**Cost.** A retry looks at its link four times a second until it is heard. A tunnel that ends just after the limit now fails a
retried request too.

**Test.** `failover::a_retry_that_leaves_during_a_silence_gets_only_the_rest_of_the_limit` failed over HTTP/3.
`a_retry_on_a_second_edge_does_not_wait_out_the_silence_limit_twice` has lost its allowance for TCP, and failed over HTTP/2.
