# F68: `connection: idempotency-key` took the key off a payment

The leads tester found it. Over TCP, a cut connection then charged twice, with no key.

**Cause.** hyper removed what `connection` named, and HTTP/3 did not. The client believed that the key had gone out.

**Fix.** `call::head::settle` removes the fields of one connection before any attempt, by HTTP/3's rule, and nothing that they
name.

**Cost.** None.

**Test.** `wires::a_connection_header_takes_nothing_off_a_payment`, over all three protocols.
