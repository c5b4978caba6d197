# Behind nginx, half of a response passed for whole when the edge was killed

The check of recorded limits found it. curl got 200 and exited with 0.

**Cause.** nginx asks in HTTP/1.0, where only a close ends a body with no length. The socket was already set to reset, but nginx
takes a reset for the end too.

**Fix.** The edge spools such a body, and sends it with its length. Streams still flow, so a killed edge can still end one
cleanly.

**Cost.** Such a response begins only once it has ended, and gets 502 if the spool has no room.

**Test.** `an_http_1_0_client_gets_a_length_or_an_error_unless_the_response_is_a_stream`.
