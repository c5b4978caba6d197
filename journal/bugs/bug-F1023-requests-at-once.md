# F1023: two requests at once could crash a Swift app

The outside test of the bindings found it. With 20 at once it died within Foundation.

**Cause.** On Linux the protocol spoke to its client from any thread, which then read a table that only the session's queue may touch.

**Fix.** It speaks only on the queue that called `startLoading`, and not once the task is cancelled.

**Test.** BesideStockTest.swift, "60 requests at once each get their own answer".

**Cost.** A hop to that queue for each message. The stock session's [deadlock at a cancel](../url-session.md) applies too.
