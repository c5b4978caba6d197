# F157: A payment's late upload was cut while it moved

The trust tester found it. A backend answered 202 and read 256 KiB slowly. The edge reset the stream after 30 s, and replayed
the 202.

**Cause.** A body in memory never counted as moving, and nothing waited for its upload.

**Fix.** Every large body is gauged, in pieces of 16 KiB. A success ends only after its upload, which may stall for
`body_timeout`, and fails with it.

**Cost.** The client of such a payment waits for the upload.

**Test.** `late_readers::a_payments_upload_that_moves_outlasts_the_body_timeout_after_its_answer`.
