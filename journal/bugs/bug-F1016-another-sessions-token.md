# F1016: a `URLSession` sent another session's token and cookies

The outside test of the bindings found it. A personal session's POST was booked under a business token.

**Cause.** `install` kept the mutable configuration, and every session that came from it or from a copy read its settings there.

**Fix.** The settings are those of the task's own session. See [the reasons](../url-session.md).

**Test.** BesideStockTest.swift, "each session keeps the settings that it was made with".

**Cost.** It reads a private property of the task. Only Linux has run it.
