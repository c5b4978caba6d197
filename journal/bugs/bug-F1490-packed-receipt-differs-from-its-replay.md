# F1490 (open)

A payment ends as unknown if its connection breaks during a receipt that its backend compressed unasked. The outside test of unpacked responses found it.

**Cause.** The first answer leaves packed and the replay unpacked, so the client will not join them. No fix has been tried.

**Test.** known-bugs/cases/record/packed_receipt_differs_from_its_replay.py.
