# F3185: an idle edge with a small budget refused every read over TCP

The outside test of load found it, and seed 109 of the simulation shows it too.

**Cause.** A connection's part for bulk requests had no least size. In a small budget it was less than one request over TCP needs.

**Fix.** Over TCP that part is at least 96 KiB. No bulk request starts past 80% of the budget, as before.

**Cost.** A crowd of TCP connections reaches that level sooner.

**Test.** `a_small_budget_with_room_takes_a_bulk_request_over_tcp`, and seed 109.
