# F1260: A doubt of over 30 days could not run once it was freed

Two outside tests gave it as a lead, from reading the code.

**Cause.** Its reading named a run whose row had expired, which passed for a lost commit.

**Fix.** A shard does not judge the reading of a stamp that is older than its runs' rows. Such a stamp runs only a key that was freed.

**Test.** `freed::a_doubt_that_outlasts_the_run_in_its_reading_can_be_freed`.

**Cost.** None.
