# F1147: A refused payment ended with a token's 200

The second outside test of the bindings showed it. After a 401, an interceptor returned its token request's response.

**Cause.** A call's last response was checked only if its payment might have run.

**Fix.** A refused payment's call fails if it ends with another request's success, a read's too.

**Cost.** None known.

**Test.** `OkHttpEndingsTest.kt`: "a payment that was refused never ends with another request's success".
