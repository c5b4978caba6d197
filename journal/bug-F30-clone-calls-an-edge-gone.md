# F30: On a cloned machine a live edge counted as gone

The leads tester found it, with namespaces that stood in for a clone. `--did-not-run` freed a running payment, which was
charged twice. We tried no real clone either.

**Cause.** The same boot ID and namespace numbers were taken for the same machine, and the kernel's word outweighed the
edge's heartbeats.

**Fix.** A missing process counts only under the claimant's host name. A clone may keep that name, so an edge is also gone
only once the ledger has not heard from it for 6 s, and the operator's reads wait for that.

One case is left. A clone with the same host name cannot be told from the original, so there an edge that is paused or cut
off still counts as gone. All that a process can read of its machine is in the snapshot too. The manual asks for a name for
each clone.

**Cost.** Just after an edge has died, an operator's command waits up to 6 s. After a change of host name, earlier claims
need `--destroyed-machine`.

**Test.** `claimant::tests::a_clone_does_not_speak_for_the_machine_that_it_was_made_from` and
`operator::an_edge_that_is_still_heard_from_is_not_gone_whatever_this_kernel_says`.
