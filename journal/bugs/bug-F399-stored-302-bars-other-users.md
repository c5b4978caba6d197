# F399: A stored 301 or 302 barred its key to another route's users

It is what is left of a find by the tester of the payments' fixes. A rider's 302 made a driver's equal key get 403.

**Cause.** [F349's fix](bug-F349-follower-of-any-redirect.md) took any such request for one that may follow the redirect.

**Fix.** A request passes if its token lacks the record's claim, since a follower has the first request's token.

**Test.** `scope_changes::a_redirect_at_another_route_bars_no_user_whose_token_lacks_that_routes_claim`. A case with a 302 showed the bug before that fix, and passed after it.
