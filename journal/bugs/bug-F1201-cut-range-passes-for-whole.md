# F1201: Behind a proxy, a cut answer to a range or an early read passed for whole

Reading the fix of F1122 showed it. This is fixed only in part.

**Cause.** Those reads asked for no end mark.

**Fix.** [They do](../end-marks.md#ranges-and-early-data-f1201).

**Tests.** `relays::a_proxys_clean_end_does_not_make_a_cut_range_whole`, `a_proxys_range_of_a_cut_response_is_not_whole` and `returns::an_early_read_requires_an_end_mark_of_a_proxy_and_none_of_an_edge`.

**Cost.** If a proxy cuts a range from a response with no length, the read is sent again, and the app gets a 200 with all of it.

## What is left, and why

Other clients, and phones and edges up to 0.4.0. With no mark, a cut body and a shorter whole one reach the client as the same bytes, since the proxy has dropped the edge's reset.
A new phone that refused both would fail every streamed response of a plain server. An edge could hold each response until it has a length, but it cannot tell such a proxy from
a client, so that would end every event stream to a browser.
