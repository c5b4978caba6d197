# When a second request is the first one's retry

Superseded by [ledger-format-2.md](ledger-format-2.md) for a key's spellings, and by [stated-refusals.md](stated-refusals.md) for redirects. The comparison of callers and requests still holds.

0.1.0 compared bytes: of the key, of the `authorization` and `cookie` headers, and of the request. Each was wrong in one direction or both.
`"K"` and `K` ran twice. `cookie: lang=en` let a stranger read a response, and a new load balancer cookie locked the owner out. The same JSON
in another order got a 422, which the app took for the payment's result.

Every fix had to read 0.1.0's records, and to write records that a 0.1.0 edge beside it reads rightly. A settled record holds only a hash of its
key, so nothing can be migrated.

## The key

| Option | Fails when |
| --- | --- |
| Strip the quotes | Keys that 0.1.0 stored in quotes run again. |
| Strip them, and also read the quoted address | A new edge stores `"K"` as `K`, and the retry reaches a 0.1.0 edge. That is a double run that 0.1.0 alone never had. |
| Store as it came, and read the other spelling | Two transactions each miss the other's uncommitted claim. |
| **Claim the bare key; read the quoted one, or claim it too if that is how it came** | A client changes its spelling between a new edge and a 0.1.0 one, which 0.1.0 got wrong anyway. |

The extra read rides in the claim's batch: 2.08 to 2.18 commits a payment, against 2.06 to 2.09 without it. It cost one PostgreSQL 12 to 30% more CPU in two of three
alternated runs at 1,000 payments a second, on a busy machine, and the third was too noisy to read (562 against 247 µs). Keys that the client has just drawn skip it. So does a sharded
ledger, once the keys from before it shut out 0.1.0 have expired.

## The caller

Scoping a key by its credentials would let the second caller's payment run, but a retry with a fresh token would then run twice. So a stranger gets 403.

| Proof | Fault |
| --- | --- |
| Only `authorization` | Cookie logins get no replay, and a staging site's shared password opens everyone's. |
| Any one credential that matches | A shared app key opens everyone's. |
| Any cookie that looks random | A load balancer's cookie is random, and is the same for all on one backend. |
| Different retry secrets mean different callers | An app that sends its own key twice has two secrets, and was promised a replay. |
| **All that can tell callers apart is equal, and some of it is a secret** | It goes by names. A wrong guess refuses a replay, and the route can then name its own. |

No rule can separate two users who send the same secret and differ only in a header that names nobody.

## The request

A second fingerprint covers a canonical form of the query and body. It follows the record's end, where postcard ignores it, so the format is still 1. Its presence
also tells a new record from an old one, which is the only kind that the whole `cookie` header may still open. Numbers are compared as decimal digits, since as floats
two large IDs are one. Duplicate members keep their order. `null` differs from a missing member, as it does to PATCH. JSON is recognised whatever its
type, because curl labels it as a form.

Taking `accept-encoding` off keyed requests would have made every replay readable, but changes what the backend gets and does nothing for old records. The edge decodes on replay.

Freeing the key on a 307 made a new case: the key is used at the second URL, and a retry starts at the first. Forwarding that retry would rest on the backend redirecting
again. The ledger keeps the redirect beside the key, and gives it to the same caller and request.

When a request really differs, the payment may still have run. So a resumed call never ends in that 422, or in a 403. A first `send` does, since it speaks only for itself.
