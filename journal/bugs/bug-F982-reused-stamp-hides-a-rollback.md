# F982: An app that was connected before a snapshot paid twice in one call

The outside test of double payments found it. The payment began 8 s after the snapshot, and the machine went back while it was retried.

**Cause.** A client used one stamp for an hour, so the snapshot knew it.

**Fix.** A [witness](../kept-witness.md) that is outside the snapshot notices the rollback. Otherwise the phone is the witness. Beside a payment, it asks for a new
[reading](bug-F979-postgres-copy-honours-new-stamps.md) if its own is 5 s old, and retries carry that. Waiting for a new stamp instead would have cost most payments a round trip.
Only a later reading of the same runs is taken, since any other could permit what the first would refuse.

**Cost.** One small request beside most payments. A snapshot that includes the witness still goes unnoticed if it is from the payment's last 6 s, or if the answer to that request is lost too.

**Test.** `take_over::copies::a_snapshot_runs_no_later_payment_of_an_app_that_was_connected_before_it`.
