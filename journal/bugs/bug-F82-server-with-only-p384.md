# F82: A server with only P-384 could not be reached

The client tester found it, with a server set up like nginx with `ssl_ecdh_curve secp384r1`.

**Cause.** Clients shared the edge's list of key exchanges, which leaves P-384 out for its cost.

**Fix.** Clients offer it last, with no key share. Edges still do not have it.

**Cost.** A third-party server that prefers it costs a round trip. Not measured.

**Test.** `reach::a_server_whose_only_key_exchange_is_p384_is_reached`.
