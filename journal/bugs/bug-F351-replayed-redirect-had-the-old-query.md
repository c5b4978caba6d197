# F351: A retry with another query was sent with the old one

The third client tester found it. After a 307 and a 402, a retry with `?card=business` charged `card=personal`. The fix of F320 caused it, and no release has it.

**Cause.** A retry that differed only in its query was taken for the same request, signed again, and got the first one's redirect.

**Fix.** That guess is gone. Only the same URL and body get the redirect again, and any other retry ends as unknown. Looking for the old
query in the `Location` was rejected, since a server can put it there in any form.

**Cost.** A keyless write that is signed in its query cannot be retried within a call once it has been redirected. The test that demanded
that now retries with the same URL. The tester's script still fails where it demands that the new query runs.

**Test.** `OkHttpFollowUpsTest.kt`: "a retry with another query does not get the 307 of the first".
