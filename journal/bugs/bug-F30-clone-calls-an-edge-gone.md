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

## What was left

The claim above, that all that a process can read is in the snapshot too, was wrong: what the edge writes after the snapshot is not.

**Fix.** Before its first claim, an edge makes an empty file in `/dev/shm` and keeps it locked. It counts as gone only where that file is there and
unlocked. A real clone lacks the file, and the stand-in, which shares it, sees the lock. SQLite needs only the lock to be free, since all of its
edges are on one machine. We still tried no real clone.

**No fix is possible** from inside the machine for a snapshot of a running edge. Take a claim from before the snapshot, with the edge killed on the clone and paused on
the original. The clone and the ledger then hold exactly what one machine and the ledger hold when its edge was killed. Refusing both would
leave no killed edge's payment that could be freed.

**Cost.** On PostgreSQL, an edge of an earlier release is never proved gone, so its doubts need the operator's word, and a retry at its machine
waits 6 s to learn of the doubt. Each edge process that takes a payment leaves an empty file, which later edges remove after a week.

**Test.** `claimant::tests::a_reused_process_id_is_not_taken_for_the_claimant`.

## Claims from after the snapshot

A tester who worked as an operator saw that the argument covers only claims from before the snapshot. The mark was made once, so a clone whose edge had
exited called every later claim of the original's gone too, for as long as that ran.

**Fix.** The mark holds the second of its edge's latest claim, and proves nothing about a later one. That takes one write a second.

**Still open** for a claim that is no later than the twin's last. A random value for each claim would narrow that to claims from before the snapshot, but twins share
the state of their random numbers, and the mark would have to hold every open claim's. The tester also named the hypervisor's generation ID and the DMI UUID. Neither was
tried: we have no real clone to see whether a resumed guest reads new ones.

**Test.** `claimant::tests::the_twin_of_an_edge_does_not_answer_for_claims_after_its_own_last`. No real clone was tried.
