# A pin names a handle's user

This replaces the search over logins and the notes of freeings.

## The problem

On a per-user host the user is part of a key's address. A stored handle that comes back under another login therefore arrives at an empty address, and would run again. 0.5.0 wrote the claim first and then looked for the handle under other users. That took two kinds of trail, three kinds of tie and a shared search of crowded keys, in 415 lines that mixed decisions with I/O. Ten open bugs were there or in the freeing notes that depended on it. The seeded model had one user and no readings, so it had met none of them.

## Options

| Option | Round trips for an app's own key | Why not, or why |
| --- | --- | --- |
| Keep the search | 4.3 to 5.5 | Every fix had needed one more kind of note. |
| Give drawn keys the host's one address, and pin only own keys | 3, and 2 for a drawn key | It moves the addresses of stored rows, so old handles need a second look for good. Reasoned about only. |
| Write the pin and the claim in one batch | 2 | A crash leaves a claim under the wrong login, which is the stray row that most of the old rules existed for. Not built. |
| **Insert the pin, and then claim** | 3.2 to 3.3 | Chosen. No claim exists without its pin. |

The measured figures are a payment's time over that of one trip, with PostgreSQL 100 ms away and ten users who pay the order `1` in turn. A drawn key takes three batches, as before, and a shared host two. `a_payment_takes_two_batches_and_its_pin_one_more` counts them.

The price is one more row for each handle, and a handle that stays with the first login that sent it, even if that request was refused.

## What the design had to add

- **The store checks the identity as it inserts.** A claim that was written under a stale view can be taken back, but a pin is never removed. If a rollback were found in the same transaction, the wrong user would own the handle, and a route whose backend deduplicates would then let that user pay. The model shows this within 600 seeds once the check is out.
- **A pin holds its first request**, sealed by the handle's secret. A second handle for a paid order can ask for its status only about a payment that it has met. Without the request, a question could get the receipt of another payment under the same key. This replaces the tie `Matched`.
- **A claim that was taken over needs no pin.** The simulation of the whole system found a doubt that nobody could end: its pin had expired, so no retry could take it over, and no operator could free it (F2201).

## Handles from before format 3

Such a handle is pinned only after one read of its trail. For a drawn key that is every row of its text. For an own key it is 0.5.0's notes.

0.4.0 wrote no notes (F1351). The first plan was that no stamp from before its last use vouches for a pin. That would have refused every unpaid handle of a ledger that comes straight from 0.4.0 or earlier. Instead, the trail of such a handle is every row of its text, so it is refused only if another user has the same key. With the released 0.4.0, the second handle was charged twice by 0.5.0 and once now.

## A record that does not show its user (F1321)

0.5.0 gave such a receipt to the handle under any login, so that a payer with a renewed token would get it. The two cases look the same, so one has to lose. Now the payer gets 410 `completed`, unless the address or the first attempt's credentials show the user. Three tests had asserted the old behaviour, and now assert this.

## Wrong guesses

- The model's first check said that the only login of a phone is never refused. A second handle that only asks, and has no pin, is rightly refused. The check was wrong.
- Adding logins, copies and the migration made each older fault rarer. The safeguard `LetGo` then went unnoticed in 3,000 seeds, and needed a fault that stops a move between two shards' charters.
