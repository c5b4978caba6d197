# F368: One request to an unescaped `/café` left other payments at Hypercorn in doubt

The core tester found it. Hypercorn answered nothing more on that HTTP/2 connection, and 5 of 5 payments that had charged got 504. 0.2.0 has it too.

**Cause.** Raw UTF-8 went into `:path`, on a shared connection.

**Fix.** Such bytes are percent-encoded for HTTP/2 backends, as quotes already were. A connection of its own would have left the request
itself to time out.

**Cost.** Such a backend does not see those bytes as they came. A target that passes 64 KiB once it is encoded gets 414, if its pool has an HTTP/2 backend.

**Test.** `http2::no_byte_beyond_ascii_reaches_a_backend_in_a_path`.

## A target that was never sent was called a doubt

The tester of the wire's fixes found it: a payment with 11,000 raw `é` got 502 `unknown`, stayed in doubt, and counted as the backend's failure.

**Cause.** Encoding failed after the claim, and was reported as a failure of the exchange.

**Fix.** The request is refused as `invalid` before its key is claimed. Pools of HTTP/1.1 backends alone still take it.

**Test.** `http2::a_payment_whose_target_is_too_long_once_escaped_is_refused_and_leaves_its_key_free`.
