# F249: An idle edge took 30 s to stop if its backend was gRPC

The edge's fix tester found it. One answered call was enough, with grpcio. The fix of F174 had caused it, and no release has it.

**Cause.** After any answered body a drain waited for an HTTP/2 backend to close, which that server does not do on a GOAWAY.

**Fix.** A gRPC response ends with its handler's status, so nothing is waited for if the upload had left before it.

**Cost.** None. Another HTTP/2 backend that ignores GOAWAY still holds a drain for up to 30 s.

**Test.** `late_readers::a_drain_does_not_wait_for_a_grpc_backend_whose_calls_have_ended`.
