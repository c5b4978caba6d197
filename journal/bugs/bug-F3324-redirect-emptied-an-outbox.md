# F3324: a temporary redirect made an outbox delete every entry

The outside test of clients and connectors found it.

**Cause.** A refusal was lasting unless a list said otherwise, as in F3005.

**Fix.** Only the statuses that find fault with the request end an entry.

**Cost.** None.

**Test.** `a_refusal_that_may_be_about_a_token_or_a_route_ends_no_entry`.
