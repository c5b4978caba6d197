# F303: A retry of a redirected request got 403 if its follower had other cookies

The tester of the payments' fixes found it, with a cookie whose path covered only the second URL.

**Cause.** A note counted only if the retry could open the follower's record.

**Fix.** It also counts for the caller that it was written for, or for any guest if that was one. Others still get 403. Giving it
to all who repeat the request would be simpler, but would tell a stranger where a used key went.

**Cost.** None.

**Test.** `redirects::a_retry_is_redirected_again_though_its_follower_had_other_cookies`.
