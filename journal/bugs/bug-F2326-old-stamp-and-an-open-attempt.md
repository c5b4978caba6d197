# F2326: an old stamp and an open attempt end a new payment as unknown (open)

The simulation found it, in seed 612, when the fix of F2323 changed what each seed draws.

**Cause.** The retention was 20 s, and the phone's stamp was older. A lossy link made the phone suspect its edge, so the payment went to a second edge while the first attempt was open. That edge answered `too_old`. A call may take a new stamp only if no attempt can have run, so it ended as unknown. Nothing ran.

**What would end it.** The client could use a stamp only while that is young beside the retention, which the edge would have to announce. It could also wait for the open attempt's own refusal, and then take a new stamp. Neither was tried.

**Why F2323 is still open.** Its fix makes this seed fail, for this unrelated reason. The seeds and the check were left as they are, and the fix was held back until this bug has one. Its cost is a key pair for every claim, about 36 µs.

**To see it.** Apply that patch to the commit that added this file, and run `cargo run -p larkwire-simulation -- 612 --story`. It has no test of its own.
