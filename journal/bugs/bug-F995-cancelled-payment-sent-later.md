# F995: A cancelled payment was sent later

The outside test of the JVM bindings showed it. A coroutine was cancelled in `head()` while offline, and the payment left when the edge came back.

**Cause.** Dropping a wait only stopped the waiting.

**Fix.** In Rust, any wait that is dropped before the head cancels its call. That covers Python too.

**Cost.** A timeout around a `read` or `write` before the head now ends the request.

**Test.** `OkHttpLimitsTest.kt`: "a payment is never sent once a coroutine has been cancelled offline", for five waits.
