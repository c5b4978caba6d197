# F3074: a URL's second address was never tried

The outside test of other projects' reports found it. With a silent IPv6 address first, every token got 503.

**Cause.** Addresses were tried in turn with no limit for each, so the first used up the read's 10 s.

**Fix.** The next address is tried after 250 ms, and the first to finish its handshakes wins. An address whose request did not end
well is tried last the next time.

**Cost.** None.

**Test.** `crates/edge/src/web_client.rs`: `a_silent_or_refusing_address_keeps_no_other_from_being_tried`.
