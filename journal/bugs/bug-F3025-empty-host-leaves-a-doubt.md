# F3025: A payment for the host `.` left a doubt for good

The outside test of payments found it. The edge could build no question about it.

**Cause.** The host is empty once its final dot is gone.

**Fix.** Such a payment gets 400 `bad_host`.

**Test.** `settling::a_payment_for_a_host_with_no_name_is_refused`.

**Cost.** None.
