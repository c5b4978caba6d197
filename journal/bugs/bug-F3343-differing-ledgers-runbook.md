# F3343: the steps for differing ledgers let a key run twice

**Found by** the outside test of the operator's tools.

**How it showed.** A retry came between the edges' move and the import.

**Cause.** The steps moved the edges first, and declared no loss.

**Fix.** They stop the edges, declare the loss, import, accept, and only then start the edges.

**Cost.** Third parties' new keys wait during the steps.

**Test.** `the_steps_for_differing_ledgers_never_let_a_strays_key_run` in `crates/cli/tests/it/import.rs`.
