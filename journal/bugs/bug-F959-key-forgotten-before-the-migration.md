# F959: A key that 0.1.0 or 0.2.0 had forgotten runs again after the migration

The outside test of double runs found it. **It is open.**

**Cause.** Those releases deleted an undated key at its expiry, and left nothing of it.

**Fix.** None can exist in the ledger. Take two ledgers, of which one ran this key and the other some other key, each since expired. They hold the same, and the request carries no date, yet one must refuse it and the other run it. Only the backend knows, and those releases would have run it too.

**Attempt.** Refusing both was built for SQLite, and undone. A batch moves the clock by at most 2 s, so the sessions bound a ledger's age. If an earlier release had run and `now - 2000 * sum(sequence) < horizon`, the migration took that as a loss, unless it had `--accept-loss`.

| Case | Before | With it |
| --- | --- | --- |
| This one | runs twice | 412 `may_be_lost` |
| F960's: a third party's new key after the migration | 201 | 412 `may_be_lost`, and so does its control |

Any such ledger that is older than its retention meets that test. So the migration would stop every payment with a third party's key or an app's own. Waiting brings no new fact, and the only way out is the flag, after which the forgotten key runs as before.

To refuse the migration itself until the operator agrees was weighed, and not built. It prevents nothing, since the earlier edges go on paying and run that key too.

**Test.** None passes.

**Cost.** None.
