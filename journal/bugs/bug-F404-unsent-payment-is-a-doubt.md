# F404: A payment whose escaped target is too long is left in doubt

The tester of the edge's fixes found it in F368's fix: a payment with 11,000 raw `é` got 502 `unknown`, stayed in doubt, and counted as the backend's failure.

**Cause.** Encoding failed after the claim, and was reported as a failure of the exchange.

**Fix.** The request is refused as `invalid` before its key is claimed. Pools of HTTP/1.1 backends alone still take it.

**Test.** `http2::a_payment_whose_target_is_too_long_once_escaped_is_refused_and_leaves_its_key_free`.
