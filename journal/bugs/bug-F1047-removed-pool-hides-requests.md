# F1047: a removed pool's open requests vanished from the metrics

The outside test of backends found it.

**Cause.** A pool was listed only while something held it, which a response's body does not.

**Fix.** Its backends become leavers, and it is listed while they have requests.

**Test.** `standing::a_removed_pools_open_requests_are_counted_until_they_end`.

**Cost.** None.
