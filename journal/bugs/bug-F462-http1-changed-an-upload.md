# F462: Over HTTP/1.1 a streamed upload was changed, and got 200

The fourth client tester found it. 100 bytes under `content-length: 50` were cut to 50. A source's failure after its last byte was lost, and so were
trailers.

**Cause.** hyper stops polling at the declared length, and sends only the trailers that the head names, and those only in chunks.

**Fix.** The last piece waits for the source's clean end. Excess, an error or a trailer that was not named fails the request. One that names trailers
goes in chunks.

**Cost.** An app that gives all the declared bytes, but ends its stream only after the response, now waits until its deadline. Its request never ended
over HTTP/2 or HTTP/3 either.

**Test.** `uploads::a_stream_that_is_longer_than_declared_or_fails_at_its_end_is_no_success` and
`uploads::trailers_arrive_over_http1_or_fail_their_request`.
