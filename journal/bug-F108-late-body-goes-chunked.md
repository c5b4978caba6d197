# F108: A small body that came late went in chunks, and Django read none of it

The reports tester found it. Ten bytes with no length came 300 ms after their head. Django answered 200 to an empty body.

**Cause.** The edge waited 100 ms for a body to turn out small.

**Fix.** For a pool with HTTP/1.1 backends it waits for as long as the body moves. Forms, JSON and XML are read up to 1 MiB,
charged to their connection. A longer wait was rejected, as it only moves the hole.

Other long bodies with no length, and those with trailers, still go in chunks, which RFC 9112 requires a server to read.
Refusing them would stop streamed uploads to every other backend.

**Cost.** Short messages of a type other than gRPC or an event stream reach an HTTP/1.1 backend only once there are 4 KiB of
them, or the body ends.

**Test.** `crossings::a_backend_gets_all_of_a_body_or_the_client_gets_no_success` and
`late_readers::a_document_of_unknown_length_reaches_an_http1_backend_with_one`.
