# F3047: a hung witness folder stopped every payment

**Found by** the outside test of the design review's leads.

**How it showed.** Writes to the folder hung. Every payment got 503, and the log blamed a healthy shard.

**Cause.** The shard's only thread wrote the witness, with no limit.

**Fix.** A thread of its own writes it. The shard waits up to 0.5 s, and then skips its witnesses, with a warning, until that write has ended. Reading at the start still waits, since a slow disk must not hide a rollback.

**Cost.** One thread for each shard, and two wake-ups for each batch. That was not measured.

**Test.** `a_write_that_hangs_fails_the_later_ones_until_it_ends` in `crates/ledger/src/witness/scribe.rs`.
