# F269: Each gRPC call of over 4 KiB held a backend connection for 30 s

The third core tester found it. After 1,016 calls in 16 s, grpcio had no descriptors left.

**Cause.** The fix of F249 spared a gRPC call the wait for a late reader only if its upload had been seen to end before the
response began. A large body is sent by a task, whose end is seen later.

**Fix.** A gRPC response ends with its handler, so its connection never waits, whatever the state of the upload.

**Cost.** None.

**Test.** `late_readers::a_drain_does_not_wait_for_a_grpc_backend_whose_calls_have_ended`, now with 6 KB too.
