# F1155: A Swift payment whose file was missing ended as unknown

The outside test of the bindings' fixes found it. Nothing had reached the backend.

**Cause.** The call started before its stream was opened.

**Fix.** A stream with a stated length of up to 8 MiB is opened first. Any other stream, a failure in a read, and a request with a handle still end as unknown.

**Cost.** None.

**Test.** `SourcesTest.swift`: "a payment whose file cannot be opened is not processed".
