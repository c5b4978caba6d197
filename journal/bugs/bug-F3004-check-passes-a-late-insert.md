# F3004: `check-backend` passed a handler that charges before its insert

The outside test that followed other areas' leads found it. The handler selected, charged and inserted. It answered 500 beside a void in 161 races, and the command exited with 0.

**Cause.** A race counted any voided attempt with no success as sound. In gRPC every error counted as 409.

**Fix.** A voided attempt, and the loser of two twins, must get 409. In gRPC only `ABORTED`, `ALREADY_EXISTS` and `FAILED_PRECONDITION` stand for that.

**Test.** The flaws `charges before it inserts` and `crashes` in `examples/settling/tests/test_check_backend.py`.

**Cost.** A sound backend that fails with 500 in a race is reported too.
