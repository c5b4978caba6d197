# F2203: the client panicked when its dial to a new edge failed

[The simulation](../simulation.md) found it. An edge asked its phones to dial again, and that dial timed out.

**Cause.** The navigator asked whether the failed link was usable, which was allowed only of an open one.

**Fix.** A link that is not open is not usable, whoever asks.

**Test.** `navigator::tests::a_failed_dial_to_an_edge_that_has_taken_over_keeps_the_old_link`.
