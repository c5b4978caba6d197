# F1422: two attempts of one handle at two edges failed a whole batch on PostgreSQL

The outside test of payments found it: `duplicate key` 29 times in 300 payments, each with a pause of the edge's line to the ledger.

**Cause.** Every poll of a waiting retry wrote the handle's note again. A put is a delete and an insert, in a function that is part of the format, so one of two at once fails.

**Fix.** A note that stands is not written again, and that of a running claim is left to its holder.

**Test.** `ties::retries_write_no_note_again`.

**Cost.** None. Two edges can still collide on a note's first write, as when a second handle for one order reaches both at once. That batch is sent again. **This is open**, with `twice/second_handle_at_two_edges_breaks_a_batch.py`.
