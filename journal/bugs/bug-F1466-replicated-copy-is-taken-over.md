# F1466: A take-over accepted a logical replica of the ledger

The outside test of take-overs found it. One of two edges was taken over by an edge that named the subscriber, and keys ran at both.

**Cause.** An heir takes a moving clock, or its elder's last batch, as proof that it has the elder's store. Replication brings both to a copy.

**Fix.** Every connection refuses a database in which an enabled subscription feeds the ledger's clock or runs, before it writes anything. One that is disabled falls behind, which an heir already notices.

To compare system identifiers was not built: an elder of 0.4.0 gives none.

**What is left** is part of F1166. A tool that replicates without PostgreSQL's subscriptions leaves no such sign.

**Test.** `dumps::a_logical_replica_is_refused_until_it_stops_following`.

**Cost.** A ledger that was moved by logical replication does not open until that subscription is dropped or disabled.
