# F1185: a handle that paid at an edge of 0.4.0 ran again under another login

An outside test of handles found it, on a per-user host with the app's own key. A handle that paid at 0.3.0 did the same after `migrate --per-user`.

**Cause.** Those releases left no note that leads from a handle to its user's row.

**Fix.** The handle's secret is tried on the other users' rows of its key. A crowded key is read to its end only if an earlier release has used the shard since the handle was prepared ([design](../one-reading-of-a-key.md#a-handle-proves-its-row)).

**Test.** The tests in `logins`, of which the first is a seeded model.

**Cost.** On a per-user host, a handle with the app's own key takes one more round trip to the ledger, and two if four or more users have that key. While a program of 0.4.0 uses the ledger, such a payment reads every user's row of its key. That goes on for handles that are prepared up to 6 s later, or an hour with shards. An edge does four such searches at once, and a payment that waits 5 s for its turn gets 503.

**Left.** A handle that an earlier release only gave a receipt is F1351. One process of 0.4.0 in 65,536 draws a run that looks like this release's, and a crowded key is not searched for its sake.
