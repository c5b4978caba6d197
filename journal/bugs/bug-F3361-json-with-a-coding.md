# F3361: plain JSON that claimed a coding passed `methods`

The outside test of the fixes found it. `{"_method":"DELETE"}` reached the backend under `content-encoding: gzip`.

**Cause.** The guard believed the header and skipped the body, where PHP ignores the header.

**Fix.** Every such body is read as it is, and a gzipped one also unpacked. JSON in UTF-16, UTF-32 or UTF-7 is refused, and so is
a list as the method.

**Cost.** JSON that is really in another coding than gzip is still not unpacked.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_body_with_a_coding_is_judged_both_as_it_is_and_unpacked`.
