# F999: An interceptor before Larkwire's denied a payment that had run (superseded by [named-outcomes.md](../named-outcomes.md))

The outside test of the JVM bindings showed it. It passed on the `NotProcessed` of another payment, or of a token call from another dispatcher.

**Cause.** [F541](bug-F541-token-failure-before-the-interceptor.md) left both forms.

**Fix.** Payments are refused in that order, so such a client cannot have paid. A failure also becomes unknown if it is a payment's, or if its thread's stack shows such an interceptor.

**Left.** The payment ran through another client or release, the inner call runs on another thread, and no call of the outer dispatcher has reached Larkwire. No code of Larkwire's then runs for the outer call, and the inner one looks like any other.

**Why the rest stays.** Take two apps that each parse a stored handle and make one failing call on a worker thread. In the first, the worker serves an
interceptor of the payment's call, which throws the failure on. In the second, it serves a screen that has nothing to do with the payment. Larkwire gets the same calls,
arguments and stacks from both, so it cannot keep `NotProcessed` from the first and give it to the second. These ways round that were weighed by reading, and not built:

- Refusing the order sooner. OkHttp's `build` and `newCall` run no method of an interceptor, and an app can put one before Larkwire's after `install`.
- Making every failure unknown while any stored handle is parsed and unsettled. That is safe, but an app with one pending payment could no longer retry any other write.
- Making the app ask for the outcome with its `Call`, so that another call's failure reads as unknown. That would work, but only once `LarkwireException.outcome` is gone,
  and Retrofit's suspending methods give the app no `Call`. This is the one to try at a change of the interface.

**Built, and failed.** `Unguarded.isInsideOne` was made to search every thread's stack for a call whose first interceptor is not Larkwire's. OkHttp 3, 4 and 5 gave the same results:

| Test | Result |
| --- | --- |
| The inner call runs on another thread | Right: unknown |
| The interceptor throws a failure that it kept from before the payment's call, as a shared token refresh does | Still wrong. No stack or dispatcher can show a call that has not begun |
| An app has the right order, and another library's call waits in an interceptor of its own | Newly broken: a write that never left ends as unknown |

So it left the bug, and harmed apps that follow the manual. The second row rules out any search at the time of the failure.

**Cost.** A call from inside any interceptor of a client without Larkwire fails as unknown too.

**Test.** `OkHttpEndingsTest.kt`: "a payment is refused unless Larkwire's interceptor is first", "no call that such an interceptor makes denies a payment", and "known bug F999" for what is left.
