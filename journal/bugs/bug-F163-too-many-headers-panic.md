# F163: `Client::send` panicked on a payment with 24,576 headers

The wire tester found it.

**Cause.** The handle's headers were added to a map that was full.

**Fix.** A request with more than 8,192 headers is refused as too large before anything is added.

**Cost.** None.

**Test.** `wires::a_request_with_as_many_headers_as_a_map_holds_is_refused`.
