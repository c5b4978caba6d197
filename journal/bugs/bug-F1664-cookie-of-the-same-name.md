# F1664: A password's retry lost a cookie of the same name

The outside test of the clients' fixes found it, in F1526's code. In Swift, a 401 that set a cookie took the same-named cookie of another path from the retry.

**Cause.** The retry replaced cookies by name alone.

**Fix.** A cookie of that name stays if the request had it and the storage still has it. They go in the storage's order.

**Cost.** None.

**Test.** `UrlSessionTest.swift`: "and with a cookie of the same name for another path".
