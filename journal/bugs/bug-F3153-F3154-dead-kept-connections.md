# F3153, F3154: OkHttp sent a request on a kept connection that was dead

The outside test of the bindings showed both. At a fallback host that closes idle connections, every other write failed as unknown. After a tunnel that ended in a new address, a write was lost and a read waited for its whole timeout.

**Cause.** OkHttp uses a kept connection unchecked and relies on its own retry, which Larkwire refuses to a write. In a tunnel, such a connection also hid that the fallback host was out of reach.

**Fix.** A connection that has not answered for 1 s takes no request at the fallback host, and over HTTP/1.1 no write to any of Larkwire's hosts. It finishes its open requests. Reading the socket first would not have noticed a tunnel, and emptying the pool would have closed other companies' connections.

**Cost.** One handshake after each such pause. A write still ends as unknown if its connection dies within that second.

**Test.** `OkHttpInstallTest.kt`: "no request takes a connection to the fallback host that has been idle". `ModesTest.kt`: "when off, a write takes no HTTP/1.1 connection that has been idle".
