# F1116: A payment whose upload had outlasted its timeout got no retry

The second outside test of clients showed it, with an edge that crashed late in the upload.

**Cause.** An attempt's limit moves with its upload, and the call's deadline did not.

**Fix.** The deadline moves by the time in which a long body got further than any attempt before.

**Cost.** Over TCP, pings follow such a body to its edge.

**Test.** `retries::a_payment_whose_upload_has_moved_past_its_timeout_is_still_sent_again`.
