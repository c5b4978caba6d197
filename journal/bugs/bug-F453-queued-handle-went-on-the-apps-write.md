# F453: A queued payment's handle went on the app's own write

The tester of the OkHttp fixes found it, and wrote the fix. An outbox interceptor sent a stored payment, and then the app's POST, which had no key.
The first was refused, and the second went under its key. So the queued payment never ran, while `status` said that it had.

**Cause.** A handle that is first seen on a foreign request is taken for the app's, since that request may be built from the payment. That guess is fit to hold a write back.
The change that [crossed the interceptors](../okhttp.md#crossing-the-interceptors) also let it restore lost tags, to a request that never had them.

**Fix.** Only a handle that has been seen on the app's request is put back.

**Cost.** Both writes are refused. The queued one can be sent in a call of its own.

**Test.** `OkHttpLookalikesTest.kt`: "the app's write does not get the handle of a payment that an interceptor sends before it".

**Left.** The app's failure has the queued payment's handle, as it had before. That is open, with the case `okhttp/queued-payments-handle-is-the-calls.sh`.
