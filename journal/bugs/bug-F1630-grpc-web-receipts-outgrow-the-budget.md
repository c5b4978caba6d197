# F1630: Long gRPC-Web receipts took the edge past its memory budget

The outside test of the edge's fixes found it. 40 phones each read a receipt of 3 MB at an edge with 64 MiB. The edge grew by 165 to 193 MiB, and 27 or 28 of the payments ended as unknown. It came with the fix for [F1202](bug-F1202-sidecars-503-is-stored.md).

**Cause.** The edge kept up to 4 MiB of each body, to read the status in its last frame. That memory was counted, but could not be refused, and closing the connection did not free it.

**Fix.** `grpc::LastFrame` follows the frames as they pass, in base64 too, and keeps only a frame of trailers of up to 64 KiB. So a body with no content coding may have any length. A coded body is read only if it is short enough to be stored. The same run now grows by 6 MiB, and all 40 get their receipts.

**Test.** `payment_streams::a_long_grpc_web_receipt_is_not_kept`, `payments::grpc::tests`, and the receipts of 5 MiB in `codings::a_grpc_call_is_settled_only_by_a_status_that_was_read_and_is_no_gateways`.

**Cost.** The status is unread if the trailers are over 64 KiB, or if the body has a `content-encoding` and is over 64 KiB as sent. That leaves a doubt unless the route has `backend_is_direct`. Decoding such bodies as they pass would take a window of up to 16 MiB for each.

**The same mistake elsewhere.** [F1655](bug-F1655-unframed-json-outgrows-the-budget.md).
