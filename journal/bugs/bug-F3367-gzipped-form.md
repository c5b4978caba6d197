# F3367: a gzipped form was refused on a route with `methods`

The outside test of the fixes found it. The fix of F3064 had made it.

**Cause.** The guard refused every form that it could not read, and unpacked none.

**Fix.** It unpacks gzip as the body arrives, up to 1 MiB plus 100 times the body's length.

**Cost.** A form in another coding, or one that unpacks to more, gets 415 on such a route. So does gzipped JSON that unpacks to
more.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_body_with_a_coding_is_judged_both_as_it_is_and_unpacked`.
