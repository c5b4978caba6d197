# F295: The client's pings made a gRPC server fail a slow call

The second clients tester found it. A unary call of 8 s to a default grpcio server ended after 4 to 5 s with "Too many pings".

**Cause.** Over HTTP/2 the client pings after each second of quiet, and gRPC servers allow two pings between messages.

**Fix.** A connection to a server that is not named as an edge is no longer pinged once it has carried a gRPC call. Asking with
SETTINGS frames, which such servers do not count, was rejected: it would only get around their rule.

**Cost.** On such a connection a dead server is noticed at the deadline, as with gRPC's own clients.

**Test.** `http2::only_a_named_edge_is_pinged_during_a_grpc_call`.
