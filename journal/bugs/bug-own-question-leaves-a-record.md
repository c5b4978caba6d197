# An app's telemetry had requests that it never made

The ride's test found it on a busy machine, with 80 records of `OPTIONS /`.

**Cause.** If an app's trust takes over 500 ms to judge an edge, the OkHttp interceptor asks whether that edge is still there. The question went
through `Client::send`, which records every request.

**Fix.** The question goes through `Client::send_unrecorded`.

**Cost.** None.

**Test.** `test_the_bindings_own_question_to_an_edge_leaves_no_record`.
