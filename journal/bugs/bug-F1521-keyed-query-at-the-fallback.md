# F1521: A QUERY with a key ran again at the fallback host

The outside test of the clients and bindings found it. An edge had run the key, and OkHttp sent it to the fallback host in an outage. It also repeated it after a 408.

**Cause.** The bindings took every safe method for a read, but an edge honours a QUERY's key.

**Fix.** They ask the edge's own rule, now `semantics::is_surely_safe`, and treat a keyed QUERY as they do a payment.

**Cost.** Its redirects go to the app. The client still gives it no handle, so it is sent once and cannot be resumed, and a handle on it is refused.

**Test.** `OkHttpRepeatsTest.kt`: "a QUERY with a key is not repeated after a 408". `OkHttpInstallTest.kt`: "nothing with a key or a handle goes there".
