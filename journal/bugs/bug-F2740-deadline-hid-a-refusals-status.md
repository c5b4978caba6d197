# F2740: A deadline hid the status of a payment's refusals

A test of a ledger's outage failed once on a busy machine: the payment's error had no status.

**Cause.** A payment that may have run is sent again until its deadline. The error was the last attempt's. So it had the 503 if the deadline fell in a pause, and nothing if it fell in an attempt.

**Fix.** An attempt that the deadline cuts short keeps the status of the one before. Its kind is still `Timeout`.

**Test.** `refusals.rs`: `a_refused_payment_has_its_status_although_its_deadline_falls_in_a_later_attempt`.
