# F3104, F3108, F3115: late writes, barred fetches and refused payments

The reading of the project's records found F3104: after a 202, one read stored the old body for its whole lifetime. The outside test of the cache found the others: after a take-over no fetch was shared for 15 s, and a refused payment removed its URL.

**Cause.** A fetch could store for good or not at all, and a write's end had only two cases. A payment ended its write without its status.

**Fix.** [Provisional entries](../cache-terms.md). A write ends as refused, over, late or cancelled, and a payment gives its status.

**Tests.** In `cache_changes`: `every_read_is_revalidated_while_a_write_may_yet_take_effect`, `reads_after_such_a_write_share_the_first_fetch_that_begins_after_they_came`, `a_new_edge_shares_its_fetches_while_the_old_one_may_write_and_knows_what_may_yet_take_effect` and `a_payment_that_is_refused_removes_nothing`.

**Cost.** For an hour after such a write, each read of its URL waits for one or two requests to the origin.
