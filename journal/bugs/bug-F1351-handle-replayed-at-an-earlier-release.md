# F1351: a handle that an earlier release only gave a receipt runs again under another login

It is what the fix of F1185 leaves, and was found with that. **It is open.** A guest pays an order. A second handle for it gets the receipt from an edge of 0.4.0, and is kept. After the upgrade it is resumed under another login.

**Cause.** 0.4.0 writes nothing for a replay.

**Tried.** An edge refused a handle whose key another user has, if 0.4.0 may have used the ledger since the handle was prepared. The case then passed. But in its twin, a member's first payment of their own order, with a new handle, got 403 `taken`.

**Why no fix can work.** Take two runs. In the first, handle H is the guest's, and 0.4.0 replays the receipt to it. In the second, H is the member's, for their own order of that number, and has never been sent.
A replay by 0.4.0 writes nothing about H, a phone saves a handle before it is sent, and a handle names no user. So when the member sends H, the ledger and the request are the same in both. The first must be refused, and the second must pay.
Nor can the bodies tell them apart: only the guest's proofs open the row, and two users can order the same thing.

**Why refusing both is worse.** Where each user's orders are numbered from 1, nearly every key is another user's too. Those payments would all be refused while any program of 0.4.0 uses the ledger, which is the whole of a rolling upgrade.
Their handles would stay refused after it, with an answer that says that they may have run. The bug needs a second handle for a paid order, kept after its receipt and resumed under another login.

**Test.** `handles/handle_replayed_at_0_4_0_runs_again_under_another_login.py`, which is expected to fail.

**Cost.** None. It ends one retention after the upgrade.
