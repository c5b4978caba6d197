# F3006: The first void of a handler with no row was believed

The outside test of recorded faults found it. Its first call broke after the charge, and the retry charged again.

**Cause.** Voids were believed until a bar was raised.

**Fix.** A void needs a proof of its handler, or an operator's word. See [the design](../evidence-for-voids.md).

**Test.** `voids::a_void_waits_until_its_handler_has_named_an_attempt`, and the model's safeguard `VoidProof`.

**Cost.** A doubt waits for its handler's first success.
