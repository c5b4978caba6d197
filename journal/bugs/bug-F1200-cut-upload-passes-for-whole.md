# F1200: Behind HAProxy, a cut upload reached its backend as whole

The outside record of requests under faults showed it, with streams whose source failed. This is fixed only in part.

**Cause.** The edge took a proxy's clean end for the phone's.

**Fix.** An upload with no length has an [end mark](../end-marks.md) on its way to an edge behind a proxy.

**Test.** `relays::a_proxys_clean_end_does_not_make_a_cut_upload_whole` and `nor_does_it_for_an_app_that_names_no_edge`.

**Cost.** One round trip for each connection, and four bytes for each piece. A proxy cannot parse the body. Where it mixes releases, an upload that an earlier edge refuses ends as unknown.
Any server may be such a proxy, so a plain one also gets an OPTIONS request before a connection's first upload with no length.

**Left.** Other clients, and phones and edges up to 0.4.0. From those, a cut upload and a shorter whole one reach the edge as the same bytes, and refusing both would end every
streamed upload of theirs. An app that names no edge also sends no mark if the question gets a 500 or a reset, as it always does from some plain servers.
`nor_does_it_for_an_upload_with_no_mark` is expected to fail.
