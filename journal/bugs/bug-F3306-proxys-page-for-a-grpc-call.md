# F3306: A proxy's page was stored as a gRPC payment's result

The outside test of the core found it. nginx answered a failure with a 200 page, which every retry then got.

**Cause.** Only the response's type said whether a gRPC status was due.

**Fix.** An unmarked answer under 400 with no gRPC status leaves a gRPC call in doubt, unless the route has `backend_is_direct`. Under `settle_path` the backend is asked.

**Test.** `settling::grpc::a_page_with_no_grpc_status_is_no_result_of_a_call`.

**Cost.** None.
