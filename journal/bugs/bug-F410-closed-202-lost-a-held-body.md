# F410: Closing an early 202 lost a body that the edge had held back

The tester of the edge's fixes found it. A third-party client sent 960 KiB of JSON with no length, read the status and closed. The backend got 30% of it.
The first fix of [F108](bug-F108-late-body-goes-chunked.md) caused it, and no release has it.

**Cause.** The edge reads such a body whole before it sends any. So the client had finished long before the backend began, and its close reset the backend's connection.

**Fix.** If over 4 KiB were held back, a dropped response is read on, as for a client that has asked to be told (F326).

Our first fix asked whether the body was whole and had come with no length. Its tester showed that wrong both ways: cancelled streams after 2 bytes of JSON filled
`max_open`, and a body of just over 1 MiB was still cut. Only its script covers that size, since a test of it would race with the client's own cancellation.

**Cost.** Cancelling such a request reaches the backend up to 30 s late, unless its answer is a 200 of unknown length that began after the upload.

**Test.** `told_uploads::a_dropped_202_does_not_lose_a_body_that_the_edge_has_held_back`, and the test after it.

**Left.** A 200 of unknown length that begins once the socket has taken the body was still cancelled at once ([F419](bug-F419-closed-200-lost-a-held-body.md)).
