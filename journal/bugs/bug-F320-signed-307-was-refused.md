# F320: A 307 was refused if an interceptor added to the query

The tester of [F277's fix](bug-F277-not-processed-after-a-307.md) found it. The POST ended as unknown, and never ran.

**Cause.** `Location` was compared with the URL after the network interceptors.

**Fix.** OkHttp's own follow-up is known as such. A retry with another query also got the same redirect, which [was wrong](bug-F351-replayed-redirect-had-the-old-query.md).

**Test.** `OkHttpFollowUpsTest.kt`: "a 307 is followed although a network interceptor adds to each query".
