# F1691: Swift's retry with a password sends a deleted cookie (superseded by [task-cookies.md](../task-cookies.md))

The outside test of the last fixes found it.

**Cause.** The retry copies the first request's cookies, and replaces only those that its 401 has set. No fix was tried.

**Test.** The case `bindings/swift_password_retry_sends_a_deleted_cookie.py`.
