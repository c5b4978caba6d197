# F3008: A doubt that had outlived the backend's row was voided

The outside test of recorded faults found it. The settling path was away for three retentions, the backend pruned its rows, and the retry charged again.

**Cause.** Nothing compared a void with its claim's age.

**Fix.** A claim records its edge's retention, its shard's clock and that machine's time. A void is too late once either has moved further than the retention.

**Test.** `voids::a_void_comes_too_late_after_the_claims_own_retention`, and the model's safeguard `TimelyVoid`.

**Cost.** Such a doubt needs an operator.
