# F1018: `data(for:)` gave only a stream's last piece

The outside test of the bindings found it. It got 200 with one row of five.

**Cause.** A session's data delegate was taken for the reader of every task. Linux gives a completion handler only the last piece.

**Fix.** A body comes in pieces only if the session's table says that a delegate reads this task.

**Test.** BesideStockTest.swift, "a stream is whole for a caller that awaits it".

**Cost.** None.
