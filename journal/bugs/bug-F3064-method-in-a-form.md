# F3064: a form's `_method` passed a route's `methods`

The outside test of the recorded issues showed it. A POST with `_method=DELETE` in its body ran as a DELETE.

**Cause.** The guard read only headers and the query.

**Fix.** On a route with `methods`, `form.rs` reads a POST's pairs, parts or JSON object as the body arrives. A whole body is
refused, and a stream breaks off before the field is whole, since a client can declare any request a stream.

**Cost.** One pass over such bodies. A compressed form, and one that parsers could read in two ways, is refused on those routes.

**Test.** `crates/edge/tests/it/other_ways.rs`: `methods_apply_to_the_method_that_a_body_names` and
`a_streamed_form_breaks_off_before_a_method_that_is_not_allowed`. `form.rs` has unit tests and a fuzz target.

[F3361](bug-F3361-json-with-a-coding.md) and [F3367](bug-F3367-gzipped-form.md) changed how a coded body is read.
