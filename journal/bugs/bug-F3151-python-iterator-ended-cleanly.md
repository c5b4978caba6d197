# F3151: In Python, a download ended as if it were whole after one wait had timed out

The outside test of clients showed it, with `wait_for(anext(body), 1)` in a loop. `Outbox.send` likewise ended as if no entry were left.

**Cause.** Both were async generators, and one that has been cancelled or has failed says from then on that it has ended. So were `progress` and `records`.

**Fix.** `body` and `send` go on raising their failure, which after a cancellation is `Cancelled`. `progress` and `records` are plain iterators, which a cancelled wait does not change.

**Cost.** They are no longer generators, so they have no `asend` or `athrow`.

**Test.** `test_iterators.py`, and `test_outbox.py`: "a send that has timed out or failed never looks finished".
