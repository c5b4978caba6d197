# F3052: a failed start made a clean stop unclean

**Found by** the outside test of the operator's tools.

**How it showed.** An edge failed on its port. Two hours later, third parties' keys got 412.

**Cause.** The edge notes its use as it opens the ledger, and a failed start did not close it.

**Fix.** A start that fails closes the ledger.

**Cost.** None.

**Test.** `a_start_that_fails_leaves_a_clean_stop_clean` in `crates/cli/tests/it/ledger.rs`.
