# A task keeps its user, and the fallback keeps its Host

Both bindings worked cookies out again for a later request, from facts that they did not have. Each repair had its own counter-example.

## Swift

A redirect took the storage's cookies of that moment, and guessed which of the request's were the app's own. So Bob's POST could be followed with Alice's cookie ([F1527](bugs/bug-F1527-redirect-swaps-a-cookie-that-the-storage-had.md)).

`TaskCookies` now copies the storage at the first send, and only the task's own responses change the copy. A cookie that the request was due and did not carry is left out, since it may be a later user's.
Redirects and the retry with a password share that one rule, which also ends F1691. A private `HTTPCookieStorage` does the matching, and is made only when a request follows another.

Fixing only the `Cookie` header was the simpler option. It was not taken because a redirect to another host or path would still get the new user's cookies.

**Cost.** A task follows its redirect with a session that another response has since renewed. That is a stale answer for the same user, where the old rule could act as another.

**F1154 and F1446 become one limit.** Linux's Foundation puts the storage's cookies on a task when it makes it. In one run the app sets `Cookie: session=bob` itself, and in the other the storage had it.
Alice then logs in, or Bob logs out, and the task is resumed. Its request and the storage are the same in both runs, and the first must stay Bob's. So both do, from the first request on.

Apple's Foundation starts a new protocol after each redirect, so the copy waits in `RedirectedCookies`. That path is compiled on Linux, and has never run.

## OkHttp's fallback host

The fallback was asked under its own name, and its cookies' domains were rewritten to what an edge might have set. No rewriting is right for both a fixed domain and one that follows `Host` (F1448).
The request now keeps the app's `Host`, so there is nothing to rewrite. The fallback must serve that name. Deleting the fallback was the other option, and would have broken every app that has one.
Its redirects still stay out of the cache, because a server may put its own port in a `Location`.

**Tests.** `CookiesTest.swift`, and "the fallback host is asked for the app's own" in `OkHttpInstallTest.kt`.
