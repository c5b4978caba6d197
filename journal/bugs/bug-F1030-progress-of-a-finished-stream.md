# F1030: `progress()` hung after a stream's upload had finished

The outside test of the bindings found it. It gave 1,000 of 1,000 bytes, and waited on past its timeout.

**Cause.** It waited for the response's end, which waited for the app to read.

**Fix.** Once a stream has its head, the wait ends when its finished body is acknowledged, or its request takes no more.

**Test.** test_sources.py, `test_a_streams_progress_ends_with_its_upload`.

**Cost.** None.
