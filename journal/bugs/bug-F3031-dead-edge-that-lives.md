# F3031: `--dead-edge` was believed of a process that lived

**Found by** the outside test of the project's recorded limits.

**How it showed.** An operator freed the payment of a paused edge on the same machine. The edge woke, and the payment ran twice.

**Cause.** The command compared only the edge's ID.

**Fix.** `resolve` and `reconcile` refuse if this machine has that process, it is `larkwire`, and it started before the claim.

**Cost.** None. An edge on another machine, or in another container, is still taken on the operator's word, since a command cannot tell it from a dead one.

**Test.** `a_paused_edge_on_this_machine_cannot_be_called_dead` in `crates/cli/tests/it/paused_edge.rs`.
