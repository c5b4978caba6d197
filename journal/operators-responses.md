# An operator's response is encrypted to a public key in the claim

**The problem.** A backend's response is encrypted under the payer's proofs. An operator has none of those, so a receipt given to `resolve` was stored in the clear (F1585).

| Option | Why not |
| --- | --- |
| Store only the status | The manual promises the receipt, and a route with no `settle_path` has no other source. |
| A key file that edges and commands share | It needs a setting on 400 machines, and has no safe default. |
| A key of the claim's own, which the result drops | It costs nothing, but dead rows, the log and any backup hold it beside the result. |
| The idempotency key | The claim shows it too, and an app's own can be guessed. |
| **An X25519 key whose private half the record's key locks** | Chosen. Nothing in the ledger, its log or its backups opens the response. |

**A wrong guess.** The first version derived a pair from each record's key, on a guess of 15 µs. It took 36 µs on a busy machine, for every payment. Working the key out only when a claim is abandoned would spare that, but a killed edge abandons nothing, and those are most doubts.
So 64 claims shared a pair for a time, which came to 0.6 µs a claim. That was a hole (F2323): a payer among those who also had the ledger's files, and the other's idempotency key, could open the response. **Each claim now has its own pair**, for 36 µs and 65 bytes. A claim with no proof has no payer to write to, and so no pair. A result costs nothing more unless an operator gave it.

A doubt of 0.5.0 or earlier has no public key. Its response goes to a key that comes from the idempotency key, which is the only secret that it shares with its payer. That is the fourth option, with its weakness.
