# F61: a retry in another compression got 422

The payments tester found it, with br, zstd and dense gzip.

**Cause.** Those were left coded, to bound the memory of a digest.

**Fix.** Lanes bound it now ([F51](bug-F51-digests-exhaust-the-edge.md)), so all four codings are undone, up to 8 MiB. Past
256 KiB the decoded bytes count as they are. Brotli's large windows are refused, since its library would take one of 1 GiB.

**Cost.** Such a body that an earlier release recorded matches only its exact bytes, as before.

**Test.** `codings::a_retry_may_differ_in_any_compression_but_not_in_content`.
