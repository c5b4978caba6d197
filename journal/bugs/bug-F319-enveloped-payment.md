# F319: A payment that was wrapped and moved ran without its handle

The tester of [F278's fix](bug-F278-rebuilt-request-lost-its-handle.md) found it. Each resume of one handle charged again, on a route that requires no key.

**Cause.** The request had neither the tag, the path nor the body, and was taken for a token request.

**Fix.** Until the app's handle has been sent, a write with none is refused unless it is `REPEATABLE`. A token request before such a payment needs that tag.

**Test.** `OkHttpLookalikesTest.kt`: "a payment that is built afresh past knowing gets no new key".
