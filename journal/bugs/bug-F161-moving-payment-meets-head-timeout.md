# F161: `head_timeout` did not restart while a payment's upload moved

The trust tester found it. A backend read a large payment steadily, and the key was in doubt at `head_timeout`.

**Cause.** A body in memory never counted as moving.

**Fix.** Every large body is gauged, as for F157.

**Cost.** None known.

**Test.** `late_readers::a_payments_upload_that_moves_outlasts_the_head_timeout`.
