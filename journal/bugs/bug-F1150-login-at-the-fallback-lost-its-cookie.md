# F1150: A login at the fallback host lost its cookie

The outside test of the bindings' fixes found it. The call after the login got 401.

**Cause.** The cookie named the fallback host's `Domain`, and OkHttp read it against the app's own URL.

**Fix.** A cookie that is valid only for the fallback host loses its `Domain`, and so is kept for the app's host alone.

**Cost.** Other hosts of that domain do not get it.

**Test.** `OkHttpInstallTest.kt`: "a cookie with the fallback host's domain is kept, and one with a foreign domain is not".
