# F1153: A cancel hung on a gzipped pipe

The second outside test of the bindings showed it. A Python upload outlasted its time limit while the pipe's writer stalled.

**Cause.** `GzipFile.seekable()` is always true, so the cancel waited for the read.

**Fix.** A wrapper can be rewound only if its `fileobj` or `raw` can.

**Cost.** None. An app's own file that wrongly claims to seek is still believed.

**Test.** `test_sources.py`: `test_a_cancel_does_not_wait_for_a_gzipped_pipe`.
