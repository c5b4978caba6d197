# F368: One request to an unescaped `/café` left other payments at Hypercorn in doubt

The core tester found it. Hypercorn answered nothing more on that HTTP/2 connection, and 5 of 5 payments that had charged got 504. 0.2.0 has it too.

**Cause.** Raw UTF-8 went into `:path`, on a shared connection.

**Fix.** Such bytes are percent-encoded for HTTP/2 backends, as quotes already were. A connection of its own would have left the request
itself to time out.

**Cost.** Such a backend does not see those bytes as they came. A target that passes 64 KiB once it is encoded gets 414, if its pool has an HTTP/2 backend.

**Test.** `http2::no_byte_beyond_ascii_reaches_a_backend_in_a_path`.
