# F296: Over HTTP/1.1 the client lost a response of over 100 fields

The second clients tester found it. A head of 120 fields ended as unknown.

**Cause.** The client left hyper's limit of 100 fields in place.

**Fix.** It takes as many as fit its limit for a head on the other protocols.

**Cost.** An allocation for each HTTP/1.1 response. Not measured.

**Test.** `wires::a_head_of_many_fields_arrives_over_http1_too`.
