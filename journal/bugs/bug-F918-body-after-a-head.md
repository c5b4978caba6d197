# F918: after a HEAD, other callers got each other's answers

The outside test of the edge found it. gunicorn up to 23 sends a body for HEAD. In 5 s, 14 to 20 strangers' writes failed, and with a file that begins like a response, 3 to 24 callers got another user's answer.

**Cause.** The next request took the connection before the stray body had come, and read that as its response.

**Fix.** A connection is kept after a HEAD, 204 or 304 only if the response states a length of 0. See [framing](../framing.md).

**Test.** `framing::a_connection_is_not_kept_after_a_head_that_a_stray_body_may_follow`.

**Cost.** Over HTTP/1.1, most such responses cost a connection. So does each write with a body at a backend that answers `OPTIONS /` in that way.
