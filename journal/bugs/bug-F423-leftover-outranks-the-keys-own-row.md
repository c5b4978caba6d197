# F423: What a killed attempt left outranked the key's own row

The core tester, a model, found three forms. 0.2.0 has them too.

- A retry in quotes that got 403 was killed, and the next one took its row over. With `backend_deduplicates`, 12 confirmed payments were charged 19 to 24 times.
- A killed takeover in quotes left its spelling, and the next takeover sent that to the backend.
- `reconcile` settled such a row of a request that got 422, which was then told `completed`.

**Cause.** An attempt claims all of a key's addresses at once, and takes the others back if the key's own row refuses it. A kill leaves them, under the refused
attempt's lock. Every row counted alike.

**Fix.** The fix of F403, which reads before it claims a key in quotes, already made the tester's scripts pass. That left an attempt that races with the first, and the
copy of a user's row, which is claimed with no such read. This release runs nothing without the key's own row. So if that row refuses an attempt, the other rows
that this release wrote in the same scope are set aside. If it is in doubt, they have no say in the spelling. Rows of earlier releases and of other scopes count as before, since they
may be payments.

The tester of that fix found that the payment's row may be an earlier release's in quotes, or of another scope, and the leftover the key's own. A bare retry then
charged again after an upgrade. So a key that the client did not just draw is now read first if it claims several rows, or if an earlier release has used the ledger.
That costs such a key one more round trip to the ledger, which was not measured.

**What is left.** A retry in another scope that races with its first attempt, and is killed, can still leave the key's own row. The case `operator/killed-race-across-scopes-pays-again.py` shows that: with `backend_deduplicates`, a ledger 200 ms away and four kills, 53 of 200 confirmed payments ran again. The tester of the fix showed it too. It is open, and no fix was tried. After a race in one scope, `ledger list` can still show a doubt twice. `resolve` settles it, and `reconcile` refuses it. That is listed with F403.

**Cost.** A row that is found is decoded twice. After a takeover in quotes with a fresh token and the secret, a retry with that token and no secret gets 403, as it does for a bare key.

**Test.** The tests in the ledger's `leftovers`.

`scope_changes::an_attempt_that_lost_the_shared_address_looks_there_again` staged its race when the shared address was tried, which is now only read. It is staged on the
claim of the own row, in the same commit, and still fails without the second look.
