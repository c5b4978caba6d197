# F393: A DELETE with no body object ran twice at a changed path

The tester of the client's fixes found it. It was the rest of F353.

**Cause.** Two absent bodies were no likeness.

**Fix.** For writes of one method they count as one empty body.

**Cost.** An interceptor's own bodiless DELETE before the app's needs the tag `REPEATABLE`, and one after it was refused even with a key of its own (F417).

**Test.** `OkHttpLookalikesTest.kt`: "a DELETE with no body object runs once at a path that an interceptor gives it".
