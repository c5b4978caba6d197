# F472: Unread downloads stop larger interactive responses

The tester of the edge's fixes found it beside [F440](bug-F440-unread-responses-take-the-kept-credit.md). Behind 90 unread bulk responses, a payment with no `priority` and a receipt of 15 kB got no head by its deadline, where 8 kB passed.
Nor did an urgent response of 100 kB, where 60 kB passed. 0.2.0 has it too. **It is fixed over HTTP/3,** by [credit that unread responses cannot hold](../unread-responses.md). The fix is in the client.

**Cause.** The connection's window keeps credit only for messages of up to those sizes (`EXPRESS_BYTES` and `AWAITED_BYTES`). The promise named no size.

**Test.** `credit::a_response_of_any_size_that_is_read_passes_any_number_that_are_not`.

**Over TCP** each response had a window of 2 MiB from the start, and 16 filled the connection's. The client now uses the growing windows that the edge has towards its backends:
128 KiB until a response is read, and 32 MiB of growth in all. By reasoning, that costs a large download on a warm and fast connection one round trip, or up to four if it declares no length.
The lab cannot show it, since its TCP carries 32 kB a round trip.
Test: `unread::twenty_large_unread_responses_hold_up_no_other`.
