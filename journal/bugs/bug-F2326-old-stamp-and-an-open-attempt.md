# F2326: an old stamp and an open attempt ended a new payment as unknown

The simulation found it, in seed 612, when the fix of F2323 changed what each seed draws.

**Cause.** The retention was 20 s, and the phone's stamp was older. A lossy link made the phone suspect its edge, so the payment went to a second edge while the first attempt was open. That edge answered `too_old`. A call may take a new stamp only if no attempt can have run, so it ended as unknown. Nothing ran.

The default retention had the same fault, for a connection that had lasted a day without a payment.

**Options.**
- Wait for the open attempt's own refusal, and then take a new stamp. That saves nothing if the first edge is dead.
- Advance the stamp by the phone's clock. That infers the ledger's time, and a stamp that is too late lets a forgotten key run again.
- Have the edge state how long a stamp may be used. This was chosen, since the edge knows.

**Fix.** A stamp lives for a quarter of the retention, and 6 hours at most. After that a new payment first asks for another, which takes the round trip that the refusal took before. The phone's sleep counts. The edge states the life only if it is under 6 hours, so the default SETTINGS are no longer. Against an edge of 0.5.0 with a short retention, the bug stays.

**Test.** `no_payment_starts_with_a_stamp_that_the_ledger_has_outlived`, in `crates/cli/tests/virtual_time`. It failed with two attempts.
