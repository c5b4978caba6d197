# F362: After a timeout and a 401, a payment went again in another form

The third client tester found it. An interceptor fell back to an older API, and the payment ran twice.

**Cause.** A 401 lets a token request by, unless the payment has failed. The 401 also wiped out the memory of that failure.

**Fix.** The call keeps it until the payment is answered.

**What was tried, and undone.** The tester showed the same after the 401 of a resume. We refused every write there that is not `REPEATABLE`,
and its script passed. But every stored handle counts as a resume, so no app that gets its token through the same call could then have paid with an
expired one. That was worse than the bug, which needs an app that answers a 401 by paying elsewhere. It stays a part of F87.

**Cost.** After a failure and a 401 in one call, a token request needs the tag `REPEATABLE`.

**Test.** `OkHttpFollowUpsTest.kt`: "a payment that has timed out is not sent in another form after a 401".
