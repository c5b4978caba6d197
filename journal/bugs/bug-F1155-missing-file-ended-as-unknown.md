# F1155: A Swift payment whose file was missing ended as unknown

The outside test of the bindings' fixes found it. Nothing had reached the backend.

**Cause.** The call started before its stream was opened.

**Fix.** The stream is opened first, whatever its length.

**Left.** A declared stream, a failure in a read, and a request with a handle still end as unknown. A `URLRequest` holds its handle as text, which does not say whether it has been used.

**Cost.** None.

**Test.** `SourcesTest.swift`: "a payment whose file cannot be opened is not processed", and "known bug F1155" for what is left.
