# F20: Keys taken just after a shard's outage expired early

The ledger tester and the operator tester found it. Third-party payments that ran in a shard's first second back from a long
outage were charged again seconds later.

**Cause.** They were dated by the shard's stopped clock, which then jumped and took the horizon along.

**Fix.** The same as for F13: a gain of the clock ages nothing. Such keys are still dated early, and it no longer matters.

**Cost.** Keys from before a gain are kept longer by that gain, in the ledger's terms, which is the retention in real time.
Each tick runs three more small statements. Not measured.

**Test.** `aging::keys_that_a_lagging_shard_took_outlast_its_catching_up`.
