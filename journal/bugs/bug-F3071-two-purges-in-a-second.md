# F3071: the second purge in one second was missed

The outside test of other projects' reports found it. nginx gave both versions of the list one ETag, from their size and date.

**Cause.** That of [F3068](bug-F3068-key-set-keeps-its-etag.md).

**Fix.** The same. A content that is new is read whole again after a second, however long it is.

**Cost.** A short list is read whole about once a second. One of 16 MiB is read about once a minute, and once more after each
change.

**Test.** `crates/edge/tests/it/key_sets.rs`: `a_set_that_keeps_its_etag_is_still_read`, which uses the same reader.
