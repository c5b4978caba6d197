# F1017: a second `resume()` doubled a body, crashed the app or failed a write

The outside test of the bindings found it. Of 32 GETs, four had their body twice and 26 crashed.

**Cause.** Linux calls `startLoading` at every `resume()`, and each call began an exchange.

**Fix.** A task has one exchange. A suspension holds its news, and a later start only lets that go on.

**Test.** BesideStockTest.swift, "a second resume changes nothing".

**Cost.** A suspended request goes on at the server, and its timeout runs.
