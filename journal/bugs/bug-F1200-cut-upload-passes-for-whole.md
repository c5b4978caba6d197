# F1200: Behind HAProxy, a cut upload reached its backend as whole

The outside record of requests under faults showed it, with streams whose source failed. **It is not fixed.**

**Cause.** The edge takes a proxy's clean end for the phone's. A cut upload and a shorter whole one reach it as the same bytes.

**Tried.** We built an [end mark](../end-marks.md#other-uploads-f1200) for uploads. It passed the test, and [corrupted uploads that a proxy sent past the edge](bug-F1330-marked-upload-is-stored-coded.md).
That took no fault and any proxy, while this bug takes a cancellation and HAProxy 2.6, so we undid it.

**Why nothing else serves.** The phone cannot know where a proxy will send a body, so the proof cannot be in the content. A length needs the whole body first, which hangs a route's stream.
A trailer is dropped by some proxies, and the edge cannot tell that from a cut. Refusing would end every streamed upload behind any proxy.

**Test.** `relays::a_proxys_clean_end_does_not_make_a_cut_upload_whole` is expected to fail.
