# F1665: OkHttp repeated a redirect's GET that writes

The outside test of the clients' fixes found it. At a fallback host, a redirect's GET with `?_method=` ran twice when its connection broke.

**Cause.** `Transport` still remembered the redirect, so OkHttp's own retry passed for the follow-up.

**Fix.** It forgets the redirect when the follow-up leaves. A failure to connect comes before that, so OkHttp may still try another address.

**Cost.** Such a GET ends as unknown if it meets a pooled connection that the server has closed, as any other write does.

**Test.** `OkHttpInstallTest.kt`: "OkHttp does not repeat a redirect's GET that is a write".
