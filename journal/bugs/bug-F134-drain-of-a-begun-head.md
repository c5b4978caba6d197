# F134: A drain dropped an HTTP/1.1 request that had begun

The operator tester found it. A request whose head had not all come at SIGTERM got no answer.

**Cause.** hyper was told to shut down at once, and takes such a connection for idle.

**Fix.** In a drain each response says `connection: close`. A connection is closed unasked only after 1 s with no request begun, and a new one has 10
s for its first. HTTP/1.1 cannot tell an idle client, so a request can still cross that close.

**Cost.** An idle HTTP/1.1 connection holds a drain for 1 s, and one that has sent nothing for 11.

**Test.** `drains::an_http1_request_that_is_about_to_come_or_has_begun_is_served_and_told`.
