# F960: The migration revived a loss that had lapsed

The outside test of operators' tools found it. Third parties got 201 before `migrate`, and 412 after it.

**Cause.** 30 days were added to every loss, also to one of 0.2.0, as in F305.

**Fix.** A loss is carried over only if the earlier release still refuses some key for it. `migrate` says so before anything stops, and takes `--accept-loss`.

**Test.** `migration::a_loss_that_had_lapsed_stays_so`.

**Cost.** None. A loss for which 0.3.0 still refuses apps' own keys stops third parties' again too, since today's format has one refusal for both.
