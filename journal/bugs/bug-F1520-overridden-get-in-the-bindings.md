# F1520: The bindings took a GET with a key or a method override for a read

The outside test of the clients and bindings found it. Through OkHttp, `GET /rides?_method=POST` ran twice after a 408, a 503 or an interceptor's retry,
and ended as not processed after it had run at the fallback host. A keyed GET went to the fallback with its key. Swift sent such a GET again with a password.

**Cause.** The bindings asked about the method alone, where the Rust client also reads the headers and the query.

**Fix.** `semantics::is_read` is the one rule, for `Safeguard::of` and for the bindings. In OkHttp such a GET takes its call's place for a write, but declares no payment.
Three things had to keep working: it follows a 301, 302 or 303; a POST's redirect gives its GET the POST's headers; and so does an interceptor that makes a GET from a keyed write.
The first version let any follow-up of a redirect take the place again, so a read's redirect led each retry to the same write. A follow-up now counts only after a write of the same pass.

**Cost.** One more call into the library for each read. An app that puts a key on every request loses, for its GETs, the fallback host, its interceptors' retries,
a token request within the call, and Swift's Basic password.

**Test.** `OkHttpRepeatsTest.kt`: "a GET that is a write by its ... runs once", and the three after it. `OkHttpInstallTest.kt`: "nothing with a key or a handle goes there".
`UrlSessionTest.swift`: "a GET with a key or a method override is a write".
