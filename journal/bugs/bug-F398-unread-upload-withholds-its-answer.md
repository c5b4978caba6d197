# F398: The answer to an upload that is never read is withheld

The tester of the client's fixes found it. Hypercorn replayed a stored answer without reading a keyed body of 1 MB, and `Call.head()` ended as unknown.

**Cause.** Since F354's fix a keyed request waits for its upload too. Hypercorn neither reads on nor resets.

**It is open.** No fix was tried: a server that reads late looks the same, and to go on would lose its upload.
