# F1019: a payment in a session without `install` was charged at each retry

The manual warned of it, and the outside test of the bindings showed it: two sends gave two charges.

**Cause.** `URLRequest.payment` sets only `larkwire-handle`. Without Larkwire's client no key is made of that, and the edge removed the header and forwarded a plain write.

**Fix.** The edge refuses any request with that header, as `stray_handle`.

**Test.** `admission::a_payment_that_has_missed_its_client_is_refused`.

**Cost.** An app with that mistake cannot pay until it is corrected.
