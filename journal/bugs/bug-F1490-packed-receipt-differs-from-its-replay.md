# F1490: a receipt that was packed unasked differed from its replay

The outside test of unpacked responses found it. A payment ended as unknown if its connection broke during such a receipt.

**Cause.** The first answer left packed and the replay unpacked, so the client would not join them.

**Fix.** A record notes that its coding was not asked for, and is then replayed as it came. The note is a stored `larkwire-verdict: unasked`, which earlier releases overwrite in a replay. What counts as asked for is what the backend was offered, and not what a proxy added.

Having the client ask for the first answer's coding would not have helped phones that have shipped.

**Tests.** `relayed_codings::a_receipt_that_was_packed_unasked_is_replayed_as_it_came`, which fails without the fix, and `one_that_was_asked_for_is_unpacked_for_a_retry_whose_proxy_alone_asks`.

**Cost.** 23 bytes in such a record. One that an earlier release stored, or that it replays, is still unpacked.
