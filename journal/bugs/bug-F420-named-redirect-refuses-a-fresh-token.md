# F420: A named redirect is refused to a retry with a fresh token

It is the cost of the fix of [F373](bug-F373-redirect-goes-to-a-stranger.md), whose author saw it. On a route without `user`, a third-party client's retry with a fresh token or a new cookie gets 403 at the first URL. **It is open.**

**Cause.** That retry is the same request as a stranger's, so both get the `location` or neither does.

F373's entry says why forwarding it again is not safe. It can still pay at the URL that it was given.

**Test.** The case `leads/fresh_token_is_not_redirected_again.py`.
