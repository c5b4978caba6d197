# F1188: An earlier attempt's failure freed a later attempt that ran

The outside test of the ledger's latest fixes found it. The retry was charged again. **It is only partly fixed.**

**Cause.** The manual's query dropped the later attempt's open row. The earlier failure then passed for its own, since claims were dated in whole seconds, and a time could be an hour ahead.

**Fix.** The query exports every row, and one with no end keeps the doubt. Claims are dated to the nanosecond, and no time to come counts.

What is left needs both an export with no row of the later attempt, and a backend's clock that is ahead by more than the gap between the attempts. Only an ID of the attempt, sent to the backend and exported again, would need no clocks. That was not built, since backends get no header of Larkwire's.

**Test.** `freeing::only_a_failure_that_was_recorded_since_the_claim_frees_it`.

**Cost.** Up to 7 bytes in a claim. For a claim of 0.4.0, a failure in the same second does not count.
