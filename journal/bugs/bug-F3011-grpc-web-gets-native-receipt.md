# F3011: A gRPC-Web payer got its receipt in native gRPC

The outside test of payments found it. After a broken call, the browser and every replay saw a failed call.

**Cause.** The answer to a question was passed on as it came.

**Fix.** `grpc::in_form_of` gives it the request's type, a last frame of trailers, and base64 where that was asked for.

**Test.** `settling::grpc::a_fetched_response_comes_in_the_callers_form_of_grpc`.

**Cost.** None.
