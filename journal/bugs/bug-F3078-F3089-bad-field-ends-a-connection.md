# A control byte in one header ended a whole HTTP/2 connection

The outside test of the gateway found both. A page put a user's text in a header, and Chromium ran another open POST twice
(F3078). One backend response with such a byte made strangers' writes end as unknown (F3089).

**Cause.** h2 takes a field that the `http` crate cannot hold for an error of the connection. It does the same with a malformed
section that fills two frames. The server then dropped its open writes with no answer.

**Fix.** `http2/fields.rs` checks each section before h2 sees it, in both directions, and a bad one resets only its stream.
However h2 closes, the layer below it first writes a 502 for each write that has had no head.

**Cost.** One more pass over each field's bytes.

**Test.** `a_bad_field_fails_only_its_own_http2_stream`, `an_error_of_an_http2_connection_first_answers_its_open_writes`,
`a_control_byte_in_a_response_fails_it_and_no_other`.
