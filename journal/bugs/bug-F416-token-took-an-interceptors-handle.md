# F416: A token request took a handle that an interceptor had put on

The tester of F392's fix found it, in the order outbox, tokens, Larkwire.

**Cause.** Whichever request reached Larkwire's interceptor with a handle was taken for that handle's owner.

**Fix.** If the app's request is a write with no key, it owns the handle, wherever that is first seen. The rules for a handle on the app's own request then apply in every order.
The test of likeness also took two empty bodies for one before either had been read, and no longer does.

**Cost.** [F417](bug-F417-rewritten-payment-is-refused.md) now holds with Larkwire's interceptor last too. We chose that refusal, which shows on the first payment, over a wrong answer that shows when a token expires.

**Test.** `OkHttpLookalikesTest.kt`: "a token request does not keep a handle that an interceptor has put on", in three orders.
