# F305: An upgrade revived a loss that had lapsed

The payments tester found it. After a change of identity under 0.2.0, the new edge refused own keys and all keys of 0.1.0. No release has it.

**Cause.** The second fix to F31 added 30 days to every loss on record, though 0.2.0 kept no proofs that could have been lost.

**Fix.** The upgrade drops a loss that has lapsed.

**Cost.** None. A loss that had not lapsed by then still got the 30 days, which was [F330](bug-F330-upgrade-lengthens-a-loss.md).

**Test.** `after_restores::an_upgrade_revives_no_loss_that_had_lapsed`.
