# F524: A stream could not be finished once its response had ended

A second reading found it. Each write had succeeded, and yet the server saw the upload cut. Since [F490](bug-F490-stream-ends-before-its-upload.md) only a gRPC response can end so early.

**Cause.** `finish` did nothing after any end of the call, a good one too.

**Fix.** Only a failure, a cancellation or a refused write blocks it. It still returns nothing: it never confirmed delivery, and an error would fail a gRPC call whose server had answered first.

**Test.** `test_python.py`: `test_a_stream_can_be_finished_after_its_response_has_ended_unless_it_has_a_gap`.
