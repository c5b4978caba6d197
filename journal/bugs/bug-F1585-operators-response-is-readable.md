# F1585: A response that an operator gives is stored unencrypted (open) (replaced by [operators-responses.md](../operators-responses.md))

A reading of the manual found it: docs/ledger.md states it, beside the promise that a finished payment leaves only an encrypted response.

**Cause.** A response is encrypted with its record's key, which the ledger holds only masked by the caller's credentials or retry secret. An operator has neither.

**No fix for the records of any release so far.** The operator's program knows the ledger and the response, and no other secret. Whoever holds a copy of the ledger can therefore work out every key that it could share with the caller.
Only a public key of the caller's would help, and a record has none: it holds hashes and masks. An edge of 0.4.0 also reads just two forms, the plain one and the one under the record's key.
To refuse `--body` would leave the payer of a doubt with no receipt for good. An operator who prefers that can already give only a status.

**A fix for later records exists, and was not built.** Each claim, and each stored error, would hold a public key that is derived from the record's key, and the operator would encrypt to it.
That takes 32 bytes and a curve multiplication for each payment, and a new form of result, from which an edge of 0.4.0 could give no receipt. So the proof above does not cover new records.

**Test.** Expected to fail: `operator::a_response_that_an_operator_gives_cannot_be_read_in_the_ledgers_files`.
