# F3124: an outbox that was restored from a backup paid again

The review of the stated limits listed it, and an outside test then showed it.

**Cause.** An entry gets its key only when it first leaves, and nothing told a copy from the original.

**Fix.** An entry names the file that it was written to. A copy is never sent, and ends as unknown. See [the
options](../outbox.md#one-entry-is-one-payment).

**Cost.** The format is 2, and `Unknown` may have no key. An entry that is restored and had never been sent does not run: its app
gets the request with the report. A rolled-back snapshot of the whole file system is not noticed, and nor is a copy of an unsent
entry of format 1.

**Test.** `a_restored_entry_is_never_sent_and_a_moved_one_is`,
`a_restored_outbox_pays_nothing_and_says_so_although_a_later_entry_stays`, and the simulation without `CopiedEntry`.
