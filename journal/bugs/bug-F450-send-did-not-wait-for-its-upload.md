# F450: In the bindings, `send` succeeded before its upload had gone

The client tester found it. A server that is no edge answered a whole 202 at once. A Python script got that and ended, and the server had 90 KB of 4 MB.

**Cause.** Only `start` asked for `AfterUpload`. Reading a response to its end waits for the upload at an edge, but not elsewhere.

**Fix.** The one function that both go through asks for it.

**Cost.** Such a `send` takes as long as its upload.

**Test.** `test_python.py`: `test_send_gives_no_success_for_an_upload_that_its_server_never_reads`.

Its tester showed that `send` now meets F398 too: a large upload that Hypercorn answers unread ends as unknown.
