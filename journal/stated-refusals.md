# No status frees a key unless the operator has said so

## The problem

0.3.0 freed a key after a 401, and after a 307 or 308 that a route listed. Both were guesses about a handler.

- A handler that charged and then answered 401 charged again at the retry (F40). The case showed it on every run.
- A listed redirect freed the key for its follower, but a retry of the *first* request must then not run either. That took notes
  beside the key's row, a second commit for each claim, three kinds of audience, and a reader of `location`. It still looped (F268),
  refused sound retries (F420, F292), and could charge twice around an upgrade (F41).

## Options

| Option | Result |
| --- | --- |
| Keep 401 as the default, since HTTP defines it as "not applied" | What 0.3.0 did. The edge cannot tell a login check from a handler that passes a 401 on, so it can charge twice with no setting touched. |
| An empty default, and nothing else | Tried for 0.3.0 and dropped. A stored 401 is replayed to every fresh token, so an upgrade would silently stop all payments whose token had expired. |
| An empty default that the operator must confirm where it matters | Chosen. |
| Keep listed redirects, and fix the three bugs | Each earlier fix had added a row or a proof. Not tried again. |

## The rule

`refused_statuses` is empty by default and takes only 400 to 599. An edge does not start unless it is stated, either way, on each route
with `require_key`, and on every route if the ledger was migrated, since those operators had 401 by default. Elsewhere the first
stored 401 of each route logs the setting's name. A redirect is stored like any other response.

**Cost.** A backend that redirects a payment before it acts, as for a final slash, never runs it: the follower gets 422. Apps must pay at the
final URL. That fails at the first try in development, which is better than a second charge in production.

## Who a caller is

Without the retry secret, a replay needed every header that no list of words knew to be the same. Apps that send their position or
the time in a header got 403 for 21,843 of 21,896 repeats in one record. Longer lists would be more guesses, and one word too many gives a
receipt to a stranger. So the lists are frozen, and a route names its `caller_headers`.

- A record is also locked by all that the strict rule counts. So an identical retry is replayed across any change of the setting, and across the upgrade.
- That second lock must count a named header even if the lists call it incidental, such as `x-nonce`. Otherwise it would open to a caller whom the route tells apart.
- Headers in `credential_headers` and `credential_cookies` count whether or not they are named. Refusing such settings was the alternative, and is no safer.
