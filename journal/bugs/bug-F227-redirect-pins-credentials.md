# F227: a redirect tied a key to the credentials of its moment

The edge's fix tester found it. The hops that fixed [F41](bug-F41-redirect-to-another-scope.md), F156 and F160 caused it, and
no release has it. After a 307 and then a 401, the retry with a fresh token got 403 for good. So did a guest after a 429.

**Cause.** A redirect's record was locked like a response, though nothing had run.

**Fix.** A redirect's note also opens to whoever has the key and repeats the request, and it bars no other request. Once a
payment holds the key, strangers get 403 again. The first try at this left that out, and an existing test caught it.

Letting a stranger pass the redirect would have brought back F41 for a retry with a fresh token.

**Cost.** Someone who has the key and the whole request can learn the redirect's status and `location`, which are all that
is stored of it. That was [F373](bug-F373-redirect-goes-to-a-stranger.md), whose fix narrowed this one.

**Test.** `redirects::a_redirect_does_not_tie_the_key_to_the_credentials_of_its_moment`.
