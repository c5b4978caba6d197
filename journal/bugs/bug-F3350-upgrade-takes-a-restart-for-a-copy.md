# F3350: the first upgraded edge took a restarted server for a copy

**Found by** the outside test of the operator's tools.

**How it showed.** One command had come by a Unix socket. After a restart, the edges' own address was unknown, and third parties' keys got 412.

**Cause.** 0.5.0 notes no address, so the command's passed for all that were in use.

**Fix.** On format 2, a command that does not judge addresses is never the first to note one.

**Cost.** None.

**Test.** `a_command_is_not_the_first_to_note_an_address_while_edges_of_0_5_0_may_run` in `crates/ledger/tests/it/signs.rs`.
