# F1655: Long JSON receipts that only a close ends took the edge past its memory budget

It was found by looking for the cause of [F1630](bug-F1630-grpc-web-receipts-outgrow-the-budget.md) elsewhere. 40 phones each read a receipt of 3 MB at an edge with 64 MiB. The edge grew by 171 MiB, and 27 payments ended as unknown.

**Cause.** `Reply::collect` kept up to 4 MiB of such a body, to see whether it is one whole document. That memory was counted, but could not be refused.

**Fix.** The copy goes on a spool tape, and is read back in a lane once the body has ended. The same run now grows by 34 MiB, and all 40 get their receipts. A check of the JSON as it passes would need no copy, but only for a body with no content coding.

**Test.** `payment_streams::a_long_json_response_awaits_its_close_in_the_spool_or_else_in_memory`.

**Cost.** If the spool has no room, the rest of the copy stays in memory as before, since to drop it would put a payment in doubt that has its result.
