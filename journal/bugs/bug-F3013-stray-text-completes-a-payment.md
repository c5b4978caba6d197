# F3013: Stray text in `larkwire-result` completed a payment

The outside test of recorded faults found it. `undefined` beside a void completed a payment that never ran, and an attempt with hyphens lost its receipt.

**Cause.** Every text but the attempt's own spelling counted as another attempt.

**Fix.** `Mark::parse` reads a field once, for the edge and for `check-backend`. A value that names no attempt settles nothing, and neither does a void beside it.

**Test.** `question::tests::only_a_void_that_names_the_attempt_and_comes_alone_frees_it`, and the model's safeguard `NamedResult`.

**Cost.** A backend with no `settle_path` must put the attempt in its marks, and no other text.
