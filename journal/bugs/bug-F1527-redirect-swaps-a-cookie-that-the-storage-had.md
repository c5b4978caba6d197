# F1527: A Swift redirect swaps an app's own cookie that the storage had too (superseded by [task-cookies.md](../task-cookies.md))

The outside test of the clients and bindings found it. Bob's POST has his cookie, Alice logs in while it is open, and its 307 is followed with hers.

**Cause.** Linux's Foundation puts the storage's cookies on a task, so `ownCookies` takes each pair that the storage has for the storage's.

**Tried.** Every cookie that a request was sent with followed its redirect, unless the redirect set it. The case then passed. But a task with no cookie of its own
then kept a session that another response had renewed meanwhile, which widens [F1154](bug-F1154-redirect-sent-a-replaced-cookie.md) to tasks that never waited. It was not landed.

The storage's cookie changed from `old` to `new` during a POST, whose 307 was followed with:

| | No delegate | A delegate |
| --- | --- | --- |
| The stock session | new | old |
| Larkwire | new | new |
| The attempt | old | old |

**Why it is open.** Each cell was the same whether the app or Foundation had put the cookie there, and so was `originalRequest`. The first must stay Bob, and the second take the renewed session.
Refusing both would end redirects beside any cookie that a server renews with each response. The case's stock session keeps Bob's only because it does not send back the cookie of a login there.

**Test.** `bindings/swift_redirect_swaps_an_own_cookie_that_the_storage_had.py`.
