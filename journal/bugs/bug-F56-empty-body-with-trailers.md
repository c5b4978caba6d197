# F56: An empty body with trailers was sent twice

The leads tester found it. Under `backend_reads_body_first`, a payment with `content-length: 0` and trailers ran twice when its
backend died after acting.

**Cause.** Trailers made the body a stream, which did not count as empty. The head was the whole request, yet the body counted
as held.

**Fix.** A declared length of 0 is empty, and the writer holds a body only if bytes of the request are still to come.

**Cost.** None known.

**Test.** `held_bodies::an_empty_body_with_trailers_is_no_held_body`.
