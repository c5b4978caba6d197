# F459: Python's errors could not be unpickled or copied

The tester of the OkHttp fixes found it. An `OutcomeUnknown` in a worker broke its `ProcessPoolExecutor`, and the handle was lost.

**Cause.** Python rebuilds an exception from `args`. The generated errors put one message there, but take their fields.

**Fix.** Each variant of `RequestError` and `InvalidInput` is rebuilt from its fields.

**Cost.** None. A pickled `OutcomeUnknown` holds its handle's secret, as a pickled handle does.

**Test.** `test_python.py`: `test_an_error_can_be_copied_and_pickled`.
