# F1112: After a HEAD, one client's requests got each other's answers

The second outside test of clients showed it, over HTTP/1.1 straight to gunicorn.

**Cause.** That of [F918](bug-F918-body-after-a-head.md), in the client's own pool.

**Fix.** A connection is kept after a HEAD, 204 or 304 only if the response states a length of 0.

**Cost.** Over HTTP/1.1, most such responses cost a connection.

**Test.** `other_servers::a_body_that_follows_the_answer_to_a_head_is_no_other_requests_answer`.
