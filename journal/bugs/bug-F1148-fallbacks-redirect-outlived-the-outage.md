# F1148: The fallback host's redirect outlived the outage

The outside test of the bindings' fixes found it. With healthy edges, reads still went to the fallback host, with no token.

**Cause.** Its 301, with a `Location` built from `Host`, was cached under the app's own URL.

**Fix.** A redirect from the fallback host is marked `no-store`.

**Cost.** Each such redirect is asked for again during an outage.

**Test.** `OkHttpInstallTest.kt`: "a cached redirect leads to the host that is in use, with the token".
