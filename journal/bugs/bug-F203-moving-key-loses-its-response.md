# F203: A retry during a move could lose a stored response

The second operator tester found it. With the old shard down and the edge killed, a completed payment was listed as in doubt.
`reconcile` and `spread` then replaced its response with none.

**Cause.** The retry claimed the key on the new shard while it read the old one, and died before it could take that claim
back.

**Fix.** In a slot that is moving, an edge reads before it claims. The old shard takes no new key there, so what it finds
absent stays so. Edges of 0.2.0 still claim first.

**Cost.** One more round trip to the ledger for each payment in a moving slot. Not measured.

**Test.** `moves::a_retry_claims_nothing_on_the_new_shard_while_the_old_one_is_silent`.
