# F3406: a new doubt passed for a restored one

**Found by** the outside test of the restores' fixes.

**How it showed.** For an hour after a move or a restore, `reconcile` would give no new doubt a response by its key.

**Cause.** A claim's date was compared with the loss's, with an hour's allowance for the shards' clocks.

**Fix.** A claim records the ledger's identity, and counts as restored only if its slot has had a loss since. A take-over keeps the first claim's identity. Claims of 0.6.0 are still judged by their dates.

**Cost.** Ten more bytes in each claim, at its end, which 0.6.0 does not read.

**Test.** `a_doubt_from_after_a_recovery_gets_a_response_by_its_key` in `crates/cli/tests/it/import.rs`.
