# F1191: a status query for an unpaid handle got another login's receipt

An outside test of the ledger found it. Ann's unpaid handle for order 1 was asked about while Bob, who had paid his order 1, was signed in.

**Cause.** The query opened the row with Bob's token. That shows who is signed in, and nothing about the handle.

**Fix.** A handle's query is answered from a row only if its secret opens that, or an attempt of it has matched that row's request. Otherwise it gets `taken`, and ties nothing ([design](../one-reading-of-a-key.md#a-handle-proves-its-row)).

**Test.** `scopes::an_unpaid_handle_is_not_told_of_another_logins_payment_with_its_key` and `logins::each_handle_hears_of_one_payment_whoever_is_signed_in`.

**Cost.** On a per-user host, a second handle for a paid order has to be resumed once before a query gives it the receipt.
