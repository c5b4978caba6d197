# F910: A handle that was prepared in an outage could never be resumed

The outside test of payments showed it, with the edge behind nginx down.

**Cause.** nginx's 502 to the question for a stamp was read as "no ledger".

**Fix.** The question has a third answer, `Ledger::NotKnown`, on which no handle is made. For a named edge, a gateway's error is waited out.

**Cost.** `prepare` fails at a plain server that answers OPTIONS with 400, 408, 429, 500 or 502 to 504. `send` still works there.

**Test.** `relays::no_payment_leaves_for_a_named_edge_until_that_has_given_its_stamp`.
