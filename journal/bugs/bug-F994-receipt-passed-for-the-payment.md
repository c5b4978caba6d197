# F994: A receipt's failure passed for the payment's answer

The outside test of the JVM bindings showed it. A charged payment answered 303, and its call ended with the 503 or 404 of the GET that followed.

**Cause.** Only a 307 or 308 was held back, and after any answer the call could end with any response.

**Fix.** No redirect of a payment is followed. If an interceptor returns another request's response, the call ends as unknown unless both succeeded.

**Cost.** The app fetches the receipt itself.

**Test.** `OkHttpEndingsTest.kt`: "a payment's 303 goes to the app", and the next.
