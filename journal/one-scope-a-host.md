# A host has one scope, and the edge only checks its routes against it

## The problem

In 0.3.0 a route's `user` was part of a key's address. A change of the setting moved every key, so a retry had to search: under the
key alone, under each of up to 32 claims of an unverified token, and among eight other rows. Each claim also wrote a copy of itself. A
reload kept every set of routes that the edge had ever had, to refuse a change. It still ran a key twice (F46, F423), and refused
sound ones (F304, F346, F378, F403).

## The rule

The ledger holds each host's scope and picks the address. The edge always hands over the verified user, and has no say. So the
edge's checks, in `payments/terms.rs`, are no longer what keeps a key from running twice. They only give a refusal its cause.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What does a route that disagrees answer? | 4xx `invalid`, or 503 `unavailable` | 503. The request is sound, and phones then try another edge, whose settings may be right. |
| Does such an edge start? | Refuse, or serve the rest | It starts. The ledger may be out of reach at the start, so the check at each payment is needed anyway, and other hosts and tiles should go on. A *reload* that would begin to disagree is refused, since the old settings still work. |
| Is a route with no `user` on a per-user host a fault? | Always, or once a payment comes | It is usually the route for tiles. It counts only if it has `require_key`, or if no route of the host has a `user`. At first a refusal there lowered the gauge too, which let anyone page the operator with a keyed POST. Now that only warns. |
| Must a per-user route name its `issuer`? | Require it, or compare | Compare: the same `issuer`, or else the same `jwks` file. Tokens need not have `iss`. Two issuers within one file stay possible, and cost a 403, since the issuer is part of the lock. |
| Should `/ready` fail while the ledger awaits its migration? | | No. An operator who upgraded every edge first would lose all traffic, and not only payments. |

The checks run again after a claim. The first claim of an edge whose ledger was down is also what tells it that the ledger was migrated.

## Seeing a refusal

A spread that an edge could not follow stopped its payments with `larkwire_ledger_up` at 1 and an empty log. Listing the causes
would miss the next one. So any error that the ledger gives a payment, while it calls itself available, is logged once and holds the
gauge at 0 for 5 s.

## Earlier phones

A key whose record has expired gets 410 with the verdict `unknown`, which every release takes as "may have run". It was `completed` at
first. But an address shows neither caller nor request, so a stranger's status query, or one for another amount, would have been told that it had run.

0.1.0 and 0.2.0 turn `stale`
into "not processed", which is false for a key that a restore may have lost. A request with a stamp and no `larkwire-drawn` is theirs, and gets
`unknown` for that, with the same status and reason.

## What went with it

Weights for questions to the ledger, since each is now one read. The random pauses between a retry's looks, since two attempts no
longer step back for each other. `reconcile`'s refusal of a record that names a user, except for a doubt of an earlier release.
