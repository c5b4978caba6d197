# F1526: Swift's retry with a password sent the cookie that its 401 had replaced

The outside test of the clients and bindings found it. The redirect after the retry sent the old cookie too.

**Cause.** The retry copied the request's `Cookie` header.

**Fix.** The cookies that the 401 itself has set, and that the storage holds for the URL, replace those of their names. No other cookie changes, so another task's login cannot
get in as it did in [F1445](bug-F1445-redirect-swapped-the-apps-own-cookie.md). A cookie that the 401 deletes is still sent.

**Cost.** A 401's cookie also replaces the app's own of that name, as a redirect's does.

**Test.** `UrlSessionTest.swift`: "a password goes with the cookie that its 401 has set, and with the app's others".
