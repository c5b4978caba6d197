# F1423: freeing one user's key let another user's expired handle run again

The outside test of payments found it. A guest's handle paid order 1 and expired. An operator freed a member's own order 1, and under the member's login the guest's handle was charged again.

**Cause.** A handle's note expires because its stamp is by then too old to run. But any handle at a freed address took the freeing's stamp. After a restore, the same went for a stamp of the former identity.

**Fix.** The freeing's note ends with the freed row's lock. On a per-user host, a handle with the app's own key takes that stamp only if it made or matched the row. An expired one also does if nobody else has the key, since expiry keeps those addresses.

**Test.** The three tests in `ties` that begin with `a_freeing`.

**Cost.** Any other stale handle gets 412, as it did before the freeing. A freeing by 0.4.0 has no lock, so it revives no handle whose key another user has.

**Left.** A handle's own claim can be in doubt under a second login, if its edge died before it looked under the first. That was [F1479](bug-F1479-freed-stray-claim-runs-again.md).
