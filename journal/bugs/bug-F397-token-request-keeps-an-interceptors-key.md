# F397: A token request keeps a key that an interceptor gave the payment

The tester of the client's fixes found it. One interceptor added the key, and a later one built a `REPEATABLE` token request with `newBuilder()`.
That request used up the key, and the payment was refused for good.

**Cause.** Larkwire takes a borrowed key off only if it has seen it on the app's own request, and here the token request comes first.

**What was tried, and undone.** Any `REPEATABLE` request before the app's got a new key. That passed the case, but the key may be the request's own ([F358](bug-F358-repeatable-with-a-key.md)).
A signature over it would break, and a write that relies on it would run twice. The two look the same, so this is open.

A narrower fix took the key off only if Larkwire's interceptor had been given the app's request with it. That could [charge twice](bug-F454-repeatable-lost-an-interceptors-key.md),
which is worse than this refusal, so it was undone too.
