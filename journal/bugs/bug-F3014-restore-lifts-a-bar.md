# F3014: A restore lifted a bar on voids

The outside test of operators' tools found it. The bar was younger than the backup, and the handler then charged twice.

**Cause.** Safety rested on a row that a restore can lose.

**Fix.** The addresses of proofs and allowances hash the ledger's identity, so a loss cancels them.

**Test.** `voids::a_loss_of_commits_cancels_proofs_and_allowances`, and the model's safeguard `LostProof`.

**Cost.** After a loss, each handler needs one success again.
