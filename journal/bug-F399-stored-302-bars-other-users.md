# F399: A stored 301 or 302 bars its key to another route's users

It is what is left of a find by the tester of the payments' fixes. A rider's 302 made a driver's equal key get 403.

**Cause.** [F349's fix](bug-F349-follower-of-any-redirect.md) takes any such request for one that may follow the redirect.

**It is open.** The tester suggests letting a request by if its token lacks the record's claim, since a follower has the first request's token. That was not tried.
