# F924: a cut response from a TLS backend was cached, and stored as a payment's result

The outside test of the edge found it. An app was killed behind HAProxy, and later callers got 5,000 of its 10,000 bytes as a hit.

**Cause.** A TLS close counted as proof of a body's end, but a terminator sends one after its app's crash too.

**Fix.** A body that only a close ends is unproven on every transport.

**Test.** `framing::a_body_that_only_a_tls_close_ends_is_neither_cached_nor_a_payments_result`.

**Cost.** A TLS backend needs a length or chunks on its responses, as a plain one does.
