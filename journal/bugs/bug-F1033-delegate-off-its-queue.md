# F1033: a Swift delegate was asked about redirects off its queue

The outside test of the bindings found it. It was also given `URLSession.shared`.

**Cause.** The protocol did not know its session.

**Fix.** It asks on that session's `delegateQueue`, about passwords too.

**Test.** BesideStockTest.swift, "a delegate is asked on its queue, and given its session".

**Cost.** None.
