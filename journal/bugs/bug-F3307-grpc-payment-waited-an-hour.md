# F3307: a gRPC payment with a handle or `Keyed` got an hour's deadline

The outside test of the record under faults found it.

**Cause.** The default limit looked for a key among the headers, before the handle had put it there.

**Fix.** It is told whether the request has a key in any form.

**Cost.** None.

**Test.** `a_grpc_payment_has_a_payments_deadline_whoever_draws_its_key`.
