# F44: a backend that died in a stream was recorded as having run

The reports tester found it. A retry got 410, and no operator heard of the key.

**Cause.** Any unfinished body counted as a run.

**Fix.** As for [F43](bug-F43-streamed-payment-is-aborted.md). A body that breaks leaves a doubt.

**Cost.** Such payments now need an operator.

**Test.** `payment_streams::a_backend_that_dies_in_a_long_response_leaves_doubt`.
