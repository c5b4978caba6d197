# F1351: a handle that an earlier release only gave a receipt runs again under another login

It is what the fix of F1185 leaves, and was found with that. **It is open.** A guest pays an order. A second handle for it gets the receipt from an edge of 0.4.0, and is kept. After the upgrade it is resumed under another login.

**Cause.** 0.4.0 writes nothing for a replay.

**Fix.** None can exist in the ledger. In a second run, that handle is another user's new one, for their own order of the same number. The ledger and the request are the same in both, and this one must pay. Not even the bodies can be compared, since only the guest's proofs open the row. To refuse both would refuse every order number that two users share, for as long as an edge of 0.4.0 runs.

**Test.** `handles/handle_replayed_at_0_4_0_runs_again_under_another_login.py`, which is expected to fail.

**Cost.** None. It ends one retention after the upgrade.
