# F1446: A Swift redirect sends a cookie that the storage has deleted (superseded by [task-cookies.md](../task-cookies.md))

An outside test of the bindings' fixes found it, with a task that was made before a logout and resumed after it. Linux's stock session does the same.

**Cause.** Linux's Foundation puts the storage's cookies on a task when it is made. One that has left the storage passes for the app's own.

**Why it is open.** Such a task looks the same as one that the app gave the cookie while the storage was empty, and that one must keep it. See [F1154](bug-F1154-redirect-sent-a-replaced-cookie.md).

**Test.** `BesideStockTest.swift`: "known bug F1446", and `bindings/swift_redirect_sends_a_deleted_cookie.py`.
