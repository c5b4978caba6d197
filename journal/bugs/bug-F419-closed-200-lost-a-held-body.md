# F419: Closing an early 200 lost a body that the edge had taken whole

It was left by the fix of [F410](bug-F410-closed-202-lost-a-held-body.md), and the record list's case shows it. A client sent 128 KiB of JSON with no length, read
the 200 and closed. The backend, which stored 1 MB a second, got 87% of it. 0.2.0 passed the body on as it came, so there the backend had kept up.

**Cause.** A 200 of unknown length that began after the upload was taken for a stream, and reset as soon as it was dropped. So was any success of a
client that had not asked to be told. But a body that has been sent may still lie unread in the backend's kernel or server.

**Fix.** No write's success is reset before its backend has had time to read: 30 s if the edge held the body back, whatever the response, and at least 5 s
for any other body but gRPC's. The time counts from the end of the upload, so a stream that has run for longer is cancelled at once.

**Rejected on paper.** A FIN in place of the reset delivers the bytes, but servers such as Node and aiohttp drop an unread body when its connection ends.
Giving all requests 30 s would bring back [F241](bug-F241-closing-a-streamed-post.md). What is left is [F212](bug-F212-early-answer.md).

**Cost.** A POST's stream that is cancelled in its first 5 s runs until then, or for 30 s after a held body, and counts towards `max_open` meanwhile.
The edge reads up to 8 MiB of it, in small pieces. For the tester of this fix, 200 dropped answers of 8 MB took 4.3 s of the edge's CPU, against 0.6 s before and 7.8 s when read whole.

**Test.** `told_uploads::a_dropped_200_leaves_the_full_time_to_read_a_body_that_the_edge_has_held_back`, and the test before it. Both failed without the fix.
