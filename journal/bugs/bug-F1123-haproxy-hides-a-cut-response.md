# F1123: Behind HAProxy 2.6, a cut response passed for whole

The outside record of requests under faults showed it: 27 of 27 chunked bodies that their backend had cut ended as whole.

**Cause.** HAProxy turns the edge's reset or close into a clean end, which the client believed.

**Fix and cost.** Those of [F1122](bug-F1122-nginx-hides-a-cut-response.md).

**Test.** `relays::a_proxys_clean_end_does_not_make_a_cut_response_whole`.
