# F3389: A handler that a header chose borrowed another's proof

The outside test of settling's fixes found it. `api-version: 2` kept rows, and `api-version: 1` did not. The second was voided, and charged twice.

**Cause.** A handler's name left out the version of the API.

**Fix.** It counts each header with `version` in its name, except those of the app or the device, and media types that name a vendor or a version.

**Test.** `voids::a_proof_covers_no_other_version_of_the_api`, and `handler::tests::only_the_version_of_the_api_chooses_a_handler`.

**Cost.** Each version needs its own first success. A backend can choose by any header, and counting them all would prove no handler twice. So other headers stay a limit.
