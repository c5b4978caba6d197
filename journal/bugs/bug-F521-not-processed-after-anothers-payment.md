# F521: "Not processed" for a handle that another call had paid with

A second reading found it. It took a 401, a second call with the handle, and a token request that failed.

**Cause.** Once a call had sent its handle, the interceptor left the count of uses to the client, which sees only failures of its own sends.

**Fix.** A call is not processed only if all uses of its handle are its own. The interceptor compares the count with its sends.

**Test.** `OkHttpRepeatsTest.kt`: "a payment that was refused is in doubt once another call has had its handle".
