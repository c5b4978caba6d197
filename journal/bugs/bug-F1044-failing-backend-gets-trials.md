# F1044: a backend that failed its health path got writes as trials

The outside test of backends found it.

**Cause.** The end of a pause gave a trial, whatever the probes said.

**Fix.** Only a backend that passes its probe gets one.

**Test.** `outlier::tests::only_a_backend_that_passes_its_probe_gets_a_trial`.

**Cost.** None.
