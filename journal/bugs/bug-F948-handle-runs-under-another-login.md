# F948: A handle ran again under another login

The outside test of leads found it. On a per-user host, a guest's stored handle was charged again after the guest had signed in.

**Cause.** The user is part of the key's address, and nothing led from a handle to its row under another user.

**Fix.** After writing its claim, a handle's attempt looks for that row, and is refused if there is one ([design](../one-reading-of-a-key.md)). A status query looks too.

**Test.** `scopes::a_handle_runs_for_one_user_only`.

**Cost.** On a per-user host, one more round trip to the ledger for a drawn key. An app's own key takes two, and a small row for the retention. An own key that an edge of 0.4.0 claimed has no such row, and is not covered.
