# F15: `reconcile` freed a key whose record had another `host`

The operator tester found it. A log's `host` column named the backend's machine. The record said that the key ran, but the
key was freed and charged again.

**Cause.** A record with the right key and another host or user left no mark, so the doubt counted as absent.

**Fix.** Such a record keeps the doubt and says why, unless another record names the doubt's own host.

**Cost.** If two hosts really share a key, the one with no record needs a row with `ran` false, or `resolve`.

**Test.** `doubts::a_record_with_another_host_keeps_its_key_in_doubt`.
