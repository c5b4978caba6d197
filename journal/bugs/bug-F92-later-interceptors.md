# F92: Later interceptors lost their exceptions

The bindings tester found it. An interceptor's exception for a decline became `OutcomeUnknown`, and one that caught a failure saw
a private type.

**Cause.** Failures were unwrapped and concluded at Larkwire's own place in the list, so the interceptors after it were inside.

**Fix.** That now happens around OkHttp's follow-up stage, which is after all of the app's interceptors. Exceptions of network
interceptors pass unchanged too. `interceptor.handle(call)` gives the handle where the exception has none.

**Cost.** Not measured.

**Test.** `OkHttpRepeatsTest.kt`: "other interceptors keep their exceptions, and see Larkwire's".
