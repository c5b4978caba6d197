# F474: A payment that is tagged `REPEATABLE` loses its handle

The last tester of the clients' fixes found this twin of [F454](bug-F454-repeatable-lost-an-interceptors-key.md). An outbox put on a stored handle, one interceptor tagged the request `REPEATABLE`, and one compressed it.
Two sends gave two charges, and `status` said `Absent`. Two of its orders charged once before [the interceptors were crossed](../okhttp.md#crossing-the-interceptors). **It is open, and no fix was tried.**

**Cause.** Such a request equals a token request to the payment's own path that has inherited the handle, and the handle is taken off those.

**Test.** The case `okhttp/repeatable-payment-loses-its-handle.sh`.
