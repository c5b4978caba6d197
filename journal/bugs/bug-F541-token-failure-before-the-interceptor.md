# F541: an interceptor before Larkwire's ended a paid call as "not processed"

It fetched a token in a call of its own, and let that call's `NotProcessed` through. An app could then drop its handle and pay anew. 0.3.0 had it too.

**Cause.** Larkwire judges each failure that passes its interceptor. This one never does.

**Fix.** It is changed where it starts. While such a payment is running and may have run, a call that is no payment fails as `OutcomeUnknown`.
The running calls come from each dispatcher that Larkwire has seen, so they include a payment whose interceptor fetches the token first.

| Not taken | Why |
| --- | --- |
| Refuse payments unless Larkwire's interceptor is first | It closes all of it. But 0.3.0 allowed any order, and a logger before it does no harm. |
| Change the exception in the call's `callFailed` event | That misses a token that is fetched first, and calls can share one exception. |

**Left.** Code that runs before Larkwire's can still end a call with anything. Two such failures are Larkwire's own: another *payment's*, and a token call's
when no call of the payment's dispatcher has reached Larkwire yet. `install` has neither.

**Test.** "nor does a token call's failure, where an interceptor before Larkwire's passes it on", which failed before the fix.
