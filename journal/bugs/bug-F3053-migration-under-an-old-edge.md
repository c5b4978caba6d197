# F3053: `migrate` went ahead under a paying edge of 0.5.0

**Found by** the outside test of the project's recorded limits.

**How it showed.** The command exited with 0, and that edge's payment was left in doubt.

**Cause.** Nothing looked for earlier edges.

**Fix.** If an earlier program was heard lately, the command watches for 3 s, and refuses if it commits again. `--shut-out` overrides that.

**Cost.** Up to 3 s. An edge that is paused or cut off, or of format 1, is still shut out unseen.

**Test.** `migrate_under_load` in `crates/cli/tests/it/migration/mod.rs`.
