# F961: A long retention made the migration bar each user's keys for all

The outside test of operators' tools found it with 30 days.

**Cause.** Sessions show which releases have run, and were kept for 30 days. With a retention of 29 or more, the migration silently assumed that 0.1.0 or 0.2.0 had.

**Fix.** The ledger cannot know, so the safe reading stays. `migrate` prints it before anything stops, `--dry-run` only prints it, and `--no-earlier-release` states the fact. A session of those releases outranks that.

**Test.** `migration::what_the_ledger_cannot_tell_is_said_first_and_can_be_stated`.

**Cost.** None. A ledger that has been migrated keeps its reading.
