# F3068: a replaced key set was never read if it kept its ETag

The outside test of other projects' reports found it. nginx served the set from a build that gives all files one date.

**Cause.** Once the reader had a tag, every read was conditional.

**Fix.** A tag is trusted for a second for each 256 KiB that it saves, and for one second at the least.

**Cost.** Most reads of a key set are whole.

**Test.** `crates/edge/tests/it/key_sets.rs`: `a_set_that_keeps_its_etag_is_still_read`.
