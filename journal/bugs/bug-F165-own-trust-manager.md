# F165: The app's trust manager was never asked

Superseded in part by [A launch in two round trips](../two-round-trips.md#okhttp).

The trust tester found it. On OkHttp 3, a manager that pinned another key was ignored, and the token was sent.

**Cause.** The interceptor guessed the app's trust from the manager's class and roots.

**Fix.** The guess is gone. `Client::peer` gives the certificate that a request would meet, and the app's own socket factory must
accept that same certificate in a handshake over TCP. `CheckPeer` asks again if a later attempt meets another one. A request that
is not accepted is left to OkHttp.

To ask only the trust manager would cost no round trip. But OkHttp 3 does not keep it, and it need not be the one inside the
factory: the test has such an app. It is asked only where the server takes no TCP, as with `tcp = false`.

**Cost.** A TCP and a TLS handshake before the first request to each host and certificate, and again each hour. Where TCP is
silently dropped, that request waits out the connect timeout. Every request makes one more call into the library. None of this was
measured. A private root must now be given to both OkHttp and Larkwire.

**Test.** `OkHttpTrustTest.kt`: "an app with a trust manager of its own refuses the edge". In Rust,
`oversight::a_request_goes_only_to_a_server_that_its_check_accepts`.
