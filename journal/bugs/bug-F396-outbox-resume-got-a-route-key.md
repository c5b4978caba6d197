# F396: Beside an interceptor's handle, another form of the payment got a new key

The tester of the client's fixes found it. It charged twice. It was the rest of F355.

**Cause.** Keys from routes were withheld only if the app's own request had a key.

**Fix.** A handle on the request that reached Larkwire's interceptor counts too.

**Cost.** None.

**Test.** `OkHttpLookalikesTest.kt`: "beside a handle that an interceptor has put on, no other write gets a key from its route".

**Left.** In the order outbox, fallback, Larkwire the second pass forgot the handle ([F418](bug-F418-second-pass-forgot-the-handle.md)).
