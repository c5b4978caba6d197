# F1655 (open): Long JSON receipts that only a close ends take the edge past its memory budget

It was found by looking for the cause of [F1630](bug-F1630-grpc-web-receipts-outgrow-the-budget.md) elsewhere. 40 phones each read a receipt of 3 MB at an edge with 64 MiB. The edge grew by 163 MiB, and 27 payments ended as unknown. 0.4.0 grew by 197 MiB, with 33 unknown. With a `content-length` it grew by 4 MiB.

**Cause.** `Reply::collect` keeps up to 4 MiB of such a body, to see whether it is one whole document. That memory is counted, but cannot be refused.

**No fix has been built.** The copy could go on a spool `Tape`, and be read back in a lane. That needs a rule for a spool with no room, where these payments succeed today. A check of the JSON as it passes would need no copy, but only for a body with no content coding.

**Test.** `twice/unframed_json_outgrows_the_memory_budget.py`.
