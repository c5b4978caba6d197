# F121: A GET with a key was sent twice

The reports tester found it. Its backend died before answering, and the edge sent it again.

**Cause.** Hedges heeded the key, and the retry did not.

**Fix.** Both now need a `Harmless`, which only a read with no key has.

**Cost.** Such a GET takes a new HTTP/1.1 connection.

**Test.** `second_tries::a_write_or_a_keyed_read_whose_connection_breaks_is_not_sent_again`.
