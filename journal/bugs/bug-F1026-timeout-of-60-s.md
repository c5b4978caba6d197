# F1026: a Swift request's timeout of 60 s was replaced by its session's

The outside test of the bindings found it. A write ended as unknown after the session's 1 s.

**Cause.** A timeout counted as the request's own only if it differed from the default.

**Fix.** It is also its own if it has Linux's private mark, which shows in that setting it again changes nothing.

**Test.** BesideStockTest.swift, "a request's own timeout of 60 s holds over its session's".

**Cost.** None. On Apple's systems we know of no such mark, so only the value counts.
