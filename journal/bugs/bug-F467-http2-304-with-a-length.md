# F467: Over HTTP/2 a 304 with a length ended in an error

The fourth client tester found it. Hypercorn ends such a response with an empty DATA frame.

**Cause.** h2 holds the stream to `content-length` at that frame, though a 304 declares the length of a body that it does not carry.

**Fix.** A 304 has an empty body, whatever its stream then does.

**Cost.** None seen.

**Test.** `http2::a_304_may_declare_a_length_and_end_with_empty_data`.
