# F1157: A rate-limited write ended as unknown

A later outside test of phones showed it: 5 to 9 of 50, at a round trip of 300 ms.

**Cause.** The last attempt could leave less than a round trip before the deadline. So could one that waited for a ledger.

**Fix.** Every refused request now stops as a shed one did: 1.5 s before its deadline, or a quarter of a short timeout, and at least two round trips.

**Cost.** It gives up that much sooner. A last attempt that is admitted, or lost, can still meet the deadline.

**Test.** `refusals::a_request_that_is_only_ever_refused_is_not_processed_wherever_its_deadline_falls`.
