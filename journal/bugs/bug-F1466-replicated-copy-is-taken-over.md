# F1466: a take-over accepts a logical replica of the ledger (open)

The outside test of take-overs found it. One of two edges was taken over by an edge that named the subscriber, and keys ran at both.

**Cause.** The heir takes a moving clock as proof that edges work on its store. Replication moves a copy's clock too.

**To try.** Refuse a store whose ledger tables are in `pg_subscription_rel`. Nothing has been built.

**Test.** known-bugs/cases/twice/replicated_copy_is_taken_over.py.
