# F397: A token request keeps a key that an interceptor gave the payment

The tester of the client's fixes found it. One interceptor added the key, and a later one built a `REPEATABLE` token request with `newBuilder()`.
That request used up the key, and the payment was refused for good.

**Cause.** Larkwire takes a borrowed key off only if it has seen it on the app's own request, and here the token request comes first.

**Fix, in part.** It is taken off too if Larkwire's interceptor, or a later one, was given the app's request with that key, and the token request has [another path](bug-F454-repeatable-lost-an-interceptors-key.md). The test is
"a token request that is REPEATABLE does not use up a key that an interceptor has put on", in `OkHttpLookalikesTest.kt`.

**What was tried, and undone.** Any `REPEATABLE` request before the app's got a new key. That passed the case, but the key may be the request's own ([F358](bug-F358-repeatable-with-a-key.md)).
A signature over it would break, and a write that relies on it would run twice. The two look the same, so the rest is open.
