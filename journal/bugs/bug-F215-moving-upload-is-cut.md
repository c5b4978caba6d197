# F215: The client cut a moving upload once it had been answered early

The second client tester found it. An edge holds back the end of an early answer until the upload is over, and the client gave up
on that end at the stall limit.

**Cause.** An upload counted as progress only while the head was awaited.

**Fix.** It also counts for the response's body, over HTTP/3 and over TCP.

**Cost.** None.

**Test.** `wires::a_moving_upload_outlasts_the_stall_limit_of_a_response_that_waits_for_it`.
