# F1346: An heir sent writes to a backend that its elder knew to be silent

The outside test of the operator's tools found it. A write ended as unknown.

**Cause.** The offer left out backends with a health check, and did not say which were mute.

**Fix.** It names every backend that fails its probe, and says whether it is mute.

**Cost.** Those share the offer's 32 KiB. An elder of 0.4.0 names none ([F1042](bug-F1042-heir-pays-a-frozen-backend.md)).

**Test.** `standing::an_heir_sends_no_write_to_a_backend_that_its_elder_knew_to_be_silent`.
