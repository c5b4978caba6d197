# F1025: a Swift request with a length never timed out if its source stalled

The outside test of the bindings found it. With a timeout of 1 s it was open after 12 s.

**Cause.** A short stream was read into memory before the call, which has the deadline, began.

**Fix.** The call begins first, and the stream is kept as it is sent. If a 307 comes before its end, the rest is read within the same timeout.

**Test.** SourcesTest.swift, "a stalled source with a length times out".

**Cost.** Such a body leaves as an upload, so a source that fails ends as unknown, and no longer as not processed.
