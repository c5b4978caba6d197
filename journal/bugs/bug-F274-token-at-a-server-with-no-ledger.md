# F274: A POST with a key could not refresh its token at a server with no ledger

The second clients tester found it. After a 401, the authenticator's request ended as unknown, and nothing had run.

**Cause.** Only an edge's verdict freed a key, so the second attempt was a resume, which needs a ledger.

**Fix.** With no ledger, a 4xx lets the request be sent again, as it does for a request with no key.

**Cost.** None is known. A handle from `prepare` is still sent only once to such a server.

**Test.** `OkHttpFollowUpsTest.kt`: "a POST with a key gets a fresh token at a server with no ledger".
