# F1154: A Swift redirect sends a cookie that the storage has replaced (superseded by [task-cookies.md](../task-cookies.md))

An outside test of the bindings found it, with a task that was made before a login and resumed after it.

**Cause.** Linux's Foundation puts the storage's cookies on a task when it is made. Once the storage has another value, the old one passes for the app's own.

**Tried.** The storage's cookie replaced a request's cookie of the same name. That caused [F1445](bug-F1445-redirect-swapped-the-apps-own-cookie.md), which is worse, so it was undone.

**Why it is open.** Take one task that the app gives `Cookie: session=bob`, and one that is made while the storage has that cookie. The storage then gets `session=alice`.
Both have the same `originalRequest` and the same storage, but the first must stay Bob and the second become Alice.
The stock session cannot tell them apart either: both follow-ups were Bob's in a session with a delegate, and both Alice's without one.
Refusing both would end redirects for every app that sets its own cookie. Keeping Bob at least keeps a task with the user of its first request.

**Test.** `BesideStockTest.swift`: "known bug F1154", and `bindings/swift_redirect_sends_a_replaced_cookie.py`.
