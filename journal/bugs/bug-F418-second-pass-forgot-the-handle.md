# F418: After a resume's 401, another form of the payment got a new key

The tester of F396's fix found it, in the order outbox, fallback, Larkwire. It charged twice.

**Cause.** An interceptor's handle counted only in the pass that had it.

**Fix.** It counts for the rest of the call. If an interceptor prepares a handle on each pass, the call has the one that may have run, where it used to have the first.

**Cost.** In that order too, a token request gets a key from its route only if it is `REPEATABLE`.

**Test.** `OkHttpLookalikesTest.kt`: "beside a handle that an interceptor has put on, no other write gets a key from its route", in three orders, and the test of handles that are prepared on each pass.
