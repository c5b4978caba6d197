# F169: The edge repeated a PUT or DELETE that had been applied

The trust tester found it. The copy's 412 or 404 was passed on as the only answer. Or the first copy was applied last, and undid
a later write.

**Cause.** The edge took idempotent for safe to repeat.

**Fix.** Only a read with no key is sent again after it may have run. Other writes are treated as a POST is.

**Cost.** Such a write now gets 502 `unknown`. It takes a new HTTP/1.1 connection, unless its route has
`backend_reads_body_first`. Not measured.

**Test.** `second_tries::a_write_or_a_keyed_read_whose_connection_breaks_is_not_sent_again`.
