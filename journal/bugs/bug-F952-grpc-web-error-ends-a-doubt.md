# F952: A gRPC-Web error ended a doubt

The outside test of leads found it. `UNAVAILABLE`, in the body's last frame, became the result of a payment that ran.

**Cause.** A missing `grpc-status` counted as a success.

**Fix.** An answer of any gRPC type ends a doubt only if the status 0 is seen, in its head, its trailers or that frame.

**Test.** `takeovers::only_a_status_of_zero_ends_a_grpc_doubt`.

**Cost.** A gRPC-Web answer over 64 KiB, or with compressed trailers, ends no doubt.
