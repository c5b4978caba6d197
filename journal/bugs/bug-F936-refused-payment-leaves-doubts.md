# F936: one payment's 401 left other users' payments in doubt

The outside test of the edge found it. At Hypercorn over HTTP/2, 44 to 72 of 600 valid payments ended as unknown.

**Cause.** Hypercorn ends a connection over the body of a request that it has answered, and strangers' payments shared that connection.

**Fix.** A payment has its connection to itself while it runs, and passes it on only after a 2xx. Taking turns only after a first such end was rejected, since that one leaves doubts too.

**Test.** `unread_payments::a_payment_has_its_connection_to_itself_and_leaves_it_to_no_other_after_a_refusal`.

**Cost.** An HTTP/2 backend gets a connection for each payment that is running, as an HTTP/1.1 one does.
