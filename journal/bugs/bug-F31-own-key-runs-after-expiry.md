# F31: An app's own key ran again after it expired

The leads tester found it. A new call with the same key after `key_retention` was charged again, and a status query said
`absent`.

**Cause.** A stamp shows when a call began, not when the app chose its key. Once the record was gone, nothing was left to
judge by.

**Fix.** The client marks such keys. Their records carry a *proof*, a copy without the response, and a trigger keeps that in
the record's place for 30 days after expiry. The owner then gets 410, and others get what they got before. `spread` renews
the proofs that it copies.

This moves the bound, and cannot remove it. A key that the app chose has no age that the ledger can read, so refusing it for
ever means storing every such key for ever. The manual states the 30 days, and a handle is safe after any time. A restore
that loses such a key still refuses it for one retention only.

A bare hash would be smaller, but would tell a different payment under a reused key that it had run. Keeping proofs of all
keys without a stamp was rejected for its size. On PostgreSQL proofs stay in `settled`, so earlier releases honour them.
SQLite expires rows by position, so there they have a table of their own, which earlier releases do not read. Adding the
trigger on PostgreSQL is left to a later connection while `settled` is being vacuumed.

**Cost.** About 120 bytes more for such a key, and about 250 for 30 days, by the record's layout. Each expired row is tested
for the mark. Not measured. Such a key cannot be reused for 30 days.

**Test.** `proofs::an_apps_own_key_does_not_run_again_for_a_month_after_it_expires` and
`a_proof_moves_with_its_slot_and_outlasts_the_retention_there`.

## What was left

A key that a restore had lost was refused for one retention, where its proof would have lasted 30 days more.

**Fix.** After a loss, an app's own keys are refused for those 30 days too, and `spread` waits as long. `--accept-loss` ends both.

**No fix is possible** for the bound itself. A ledger of finite size has finitely many states, so after enough keys two different sets of them leave it
in the same one. A key that is in one set and not in the other has to be refused in the first history and run in the second. Refusing both would
refuse new payments, and only a stamp or a proof could tell them apart. The same holds for a third-party client's keys.

**Cost.** An operator can no longer wait out a loss in a day if apps choose their own keys.

**Test.** `after_restores::a_lost_own_key_is_refused_for_as_long_as_its_proof_would_have_lasted`.

This caused F305.

## Third-party clients

Their keys still ran again as soon as they expired, since a proof for each had been rejected for its size. A second charge is worse than a larger disk.

**Fix.** A key leaves a proof unless a stamp dates it. The same test already said which keys need a confirmed shard.

**Cost.** Measured on SQLite, with 1,000 payments by curl that had one credential. The record grows from 177 to 289 bytes. After expiry there is one row for
each where there was none, with a record of 96 bytes, and 193 with its indexes. A route with `user`, a key in quotes and a redirect's notes each have more rows,
and each row leaves a proof. With the default retention, a ledger that only third parties use holds 31 times the rows. Such a client cannot reuse a key for 30 days:
it gets 410 for the same request and 422 for another. PostgreSQL's size and the cost of expiry in time were not measured.

**Test.** `proofs::a_key_with_no_stamp_does_not_run_again_for_a_month_after_it_expires`, on both stores. One line of the first test demanded that a key with no stamp
leave nothing, and now says so of a drawn key. Tests that fake a rollback by `DELETE`, or need a key to vanish, now take its proof away too or give it a stamp.

**What remains** is the bound, which no finite ledger can remove, as shown above. A third party's key that a restore has lost is still refused for one
retention only. A lost key and a new one are the same to the ledger, so the only way to refuse it for 30 days is to refuse every payment of every such client
for that long. Larkwire's client can draw a key and pay meanwhile, and these cannot. The case now moves the ledger's clock past the proof.
