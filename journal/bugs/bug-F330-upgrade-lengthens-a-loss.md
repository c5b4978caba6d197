# F330: An upgrade added 30 days to a loss that had yet to lapse

A tester of the last fixes found it. After an upgrade within a retention of a loss, apps' own keys and phones of 0.1.0 got `may_be_lost` past that retention.

**Cause.** The fix to [F305](bug-F305-upgrade-revives-a-lapsed-loss.md) looked only once, at the upgrade, whether an earlier release's loss had lapsed.

**Fix.** The upgrade notes that loss's date, and the store stops reporting it once the horizon has passed it. Its row stays, so `reconcile` still knows
that keys are missing. The clock stands still while no edge runs, so a later loss could have had the same date. The earlier one is moved a millisecond back.
On PostgreSQL the date is written into `lost_at()`, which spares every other ledger a table.

**Cost.** None seen.

**Test.** `after_restores::an_upgrade_lengthens_no_loss_and_shortens_no_later_one`. It imitates 0.2.0 by dropping what that lacks.
