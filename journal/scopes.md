# What must the rules for scopes keep?

Superseded by [one-scope-a-host.md](one-scope-a-host.md) and [stated-refusals.md](stated-refusals.md).

Each patch to these rules had caused another bug. These are the invariants, in order of weight. Where two histories look the same
to the edge and need different answers, the earlier rule decides.

1. **A row that may be the attempt's payment bars it.** Only what the row shows sets it aside: another user of the same naming, or,
   for a request, another path. The path counts only if the row ended in no redirect, and the handle's secret does not open it.
2. **A response goes only to a proof.** A row that does not show that it is of the attempt's scope takes a proof that two users
   cannot share.
3. **`absent` is a claim that nothing ran.** A question may come at any path, so a path sets nothing aside for it.
4. **A redirect is repeated only if whatever follows it ends where the payment does.**
5. A row that shows that it is another payment's bars nothing outside its own address.

`scope_table` checks the first three for each release that wrote the record, each change of `user`, four kinds of caller, and a
retry or a question. Its old records are new ones cut down to the old format. `scope_changes` has real ones.

**Deleting the notes of redirects was weighed, and dropped.** A route that names 307 could then either free the key with no note,
which is F41 and F156 again, or store the redirect, so that a backend which redirects before it acts could take no payment. The notes
of 0.2.0 would have to be read all the same.
