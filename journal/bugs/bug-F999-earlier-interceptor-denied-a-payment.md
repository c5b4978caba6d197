# F999: An interceptor before Larkwire's denied a payment that had run

The outside test of the JVM bindings showed it. It passed on the `NotProcessed` of another payment, or of a token call from another dispatcher.

**Cause.** [F541](bug-F541-token-failure-before-the-interceptor.md) left both forms.

**Fix.** Payments are refused in that order, so such a client cannot have paid. A failure also becomes unknown if it is a payment's, or if its thread's stack shows such an interceptor.

**Left.** The payment ran through another client or release, the inner call runs on another thread, and no call of the outer dispatcher has reached Larkwire. No code of Larkwire's then runs for the outer call, and the inner one looks like any other.

**Cost.** A call from inside any interceptor of a client without Larkwire fails as unknown too.

**Test.** `OkHttpEndingsTest.kt`: "a payment is refused unless Larkwire's interceptor is first", "no call that such an interceptor makes denies a payment", and "known bug F999" for what is left.
