# F3069: `files` ignored `if-match`

The outside test of the gateway found it. A resumed download joined two versions of a file.

**Cause.** Files used the cache's code for conditions, and the cache never sees `if-match` or `if-unmodified-since`.

**Fix.** `files` judges those two first, and answers 412.

**Cost.** None.

**Test.** `crates/edge/tests/it/steps.rs`: `a_file_is_judged_by_its_own_tag_and_by_no_clients_clock`.
