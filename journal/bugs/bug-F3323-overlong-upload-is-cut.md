# An upload that was longer than its `content-length` was cut, stored and answered 200

The outside test of the clients' fixes found it, on a `streaming` route, with a source that paused just at the stated length.

**Cause.** A backend takes a body for whole at its last stated byte. The client and the edge passed that byte on before the source
had ended.

**Fix.** Both keep the last piece until the body has ended well (`last_piece.rs`).

**Cost.** A stream with a length must end before its last piece can be answered.

**Test.** `a_source_that_has_more_than_its_stated_length_gives_its_backend_no_whole_body`.
