# N6: A TLS client that offered only `http/1.0` was refused

It was on the list of recorded bugs.

**Cause.** The server's ALPN list lacked the name, though it speaks that version.

**Fix.** The list has it, last.

**Cost.** None.

**Test.** `framing::a_client_that_offers_only_http_1_0_is_served`.
