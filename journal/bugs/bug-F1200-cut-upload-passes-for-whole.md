# F1200: Behind HAProxy, a cut upload reached its backend as whole

The outside record of requests under faults showed it, with streams whose source failed. This is fixed only in part.

**Cause.** The edge took a proxy's clean end for the phone's.

**Fix.** An upload with no length has an [end mark](../end-marks.md) on its way to an edge behind a proxy.

**Test.** `relays::a_proxys_clean_end_does_not_make_a_cut_upload_whole`.

**Cost.** One round trip for each connection, and four bytes for each piece. A proxy cannot parse the body. Where it mixes releases, an upload that an earlier edge refuses ends as unknown.

**Left.** Apps that name no edge, other clients, and phones and edges up to 0.4.0.
