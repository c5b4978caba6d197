# F1113: A write's whole answer became unknown if its server had closed

The second outside test of clients showed it, with an app that was suspended past nginx's idle timeout.

**Cause.** The ping that shows that an HTTP/2 server has the body was sent only after the response.

**Fix.** It is sent as soon as the body is written.

**Cost.** Two pings for a body over 1 KiB, to a server that is no named edge. One that drops the connection before those are answered still leaves the write unknown.

**Test.** `other_servers::a_whole_answer_counts_though_its_server_is_gone_at_once`.
