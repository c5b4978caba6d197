# F373: A named redirect went to a stranger

A model that compared the manual's guarantees with those of 0.2.0 found it. Bob sent Ann's key and request with his own token, and got
the `location` that the backend had chosen for her. No release has it.

**Cause.** The fix of [F227](bug-F227-redirect-pins-credentials.md) opened a redirect's note to anyone with the request, so that a retry
with a fresh token could follow it.

**Fix.** The note still bars its request for everyone, but opens as a response does, and others get 403. F227's retries keep it wherever
the edge can show that nothing leaks:

| The retry | Why it may have the redirect |
| --- | --- |
| has the handle's secret, or the same credentials | It is the caller. |
| has the same verified user and issuer | The key is that user's. |
| has all the headers of a first request that had no credentials, and perhaps a login | It could have asked as that request did. |
| was sent to its own URL but for a final slash | The `location` says nothing that the request does not. Frameworks give this before they check a token. |

A note of another scope also opened to headers that users share. It now takes a personal proof, as a record does (F230).

**What is left is a refusal (F420).** On a route without `user`, a third-party client's retry with a fresh token is the same request as Bob's. So both
get the `location` or neither does. We weighed forwarding such a request, so that the backend chooses again. But the payment may have run at another
host, and the backend may run it this time, which is F41. It is safe only if every redirect of the key stayed in its scope, which no note shows. That retry
can still pay at the URL that it was given.

**Cost.** F420. It also meets a guest who has gained a cookie that is no login and is not ignored. A note of a caller with credentials and no user is 16 bytes shorter.

**Test.** `redirects::a_named_redirect_goes_only_to_its_caller` and `a_named_redirect_goes_to_its_verified_user_whatever_the_token`.
`a_redirect_does_not_tie_the_key_to_the_credentials_of_its_moment` demanded the bug in one of its three forms: another token, no secret, and the `location` `/v2`. That
form became three, with the secret or with a final slash, and the test has two more for guests.
