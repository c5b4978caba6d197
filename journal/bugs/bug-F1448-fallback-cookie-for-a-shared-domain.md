# F1448: A fallback cookie is not moved if its domain also covers the app's host (superseded by [task-cookies.md](../task-cookies.md))

An outside test of the bindings' fixes found it, with api.eu.example.com, the fallback origin.example.com, and a server that sets its cookie for the parent of the host that was asked.
After Alice's login through an edge and Bob's at the fallback, requests carried both sessions.

**Cause.** `Fallback.forOwnHost` leaves a `Domain` that covers both hosts, so Bob's cookie for example.com does not replace Alice's for eu.example.com.

**Why no scope is right.** Take that server, and one that always sets `Domain=example.com`. With an empty jar, a login at the fallback gives the same bytes from both.
The first needs the cookie kept for eu.example.com, and the second for example.com. Otherwise the next login through an edge leaves two sessions, and a logout leaves the user signed in.

These were weighed and not built:

- Moving the cookie gives this bug to the server with a fixed domain, and takes the cookie from that domain's other hosts.
- Keeping it under both scopes leaves one copy behind at either server's next logout.
- Deleting the other scope's cookie mends only a login at the fallback after one through an edge. It also deletes a cookie that a server means to keep beside it.
- Dropping the cookie leaves Bob signed in as Alice. Refusing the response, or such a pair of hosts, takes logins or the fallback from servers with a fixed domain, which work.

**Test.** `jvm/fallback_cookie_for_a_shared_domain_is_not_moved.py`.
