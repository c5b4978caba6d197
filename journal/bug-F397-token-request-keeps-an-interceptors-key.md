# F397: A token request keeps a key that an interceptor gave the payment

The tester of the client's fixes found it. One interceptor added the key, and a later one built a `REPEATABLE` token request with `newBuilder()`.
That request used up the key, and the payment was refused for good.

**Cause.** Larkwire takes a borrowed key off only if it has seen it on the app's own request, and here the token request comes first.

**It is open.** No fix was tried.
