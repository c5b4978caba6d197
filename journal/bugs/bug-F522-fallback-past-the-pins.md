# F522: The fallback host was a way past the pins

A second reading found it. A network that silenced the edges got the request, with its credentials, at a host with no pins.

**Cause.** Nothing tied the fallback's trust to that of the edges.

**Fix.** A client with pins falls back only if OkHttp has pins for that host. Each call checks it. `install` cannot, since the builder may get its pinner later.

**Test.** `OkHttpInstallTest.kt`: "a client with pins falls back only to a host with pins".
