# F3024: A fetched replay kept a coding that the retry did not accept

The outside test of payments found it. A retry that accepted no coding got gzip.

**Cause.** A fetched response did not go through `stored::replay`.

**Fix.** It does, up to 1 MiB of coded bytes.

**Test.** `settling::a_fetch_that_fails_is_not_final_and_one_that_works_is_decoded_for_its_caller`.

**Cost.** A longer one keeps its coding. A coding that the backend applied unasked is decoded too, since the ledger does not know which it was.
