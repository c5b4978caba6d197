# F959: A key that 0.1.0 or 0.2.0 had forgotten runs again after the migration

The outside test of double runs found it. **It is open.**

**Cause.** Those releases deleted an undated key at its expiry, and left nothing of it.

**Fix.** None can exist in the ledger. Take two ledgers, of which one ran this key and the other some other key, each since expired. They hold the same, and the request carries no date, yet one must refuse it and the other run it. Only the backend knows, and those releases would have run it too.

**Test.** None passes.

**Cost.** None.
