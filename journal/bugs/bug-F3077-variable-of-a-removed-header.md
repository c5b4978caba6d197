# F3077: `${header.NAME}` was not what the client sent

The outside test of the gateway found it. In `request_headers`, `${header.x-real-ip}` gave nothing, and
`${header.x-forwarded-proto}` gave the edge's value.

**Cause.** Those variables are filled in after the edge has cleaned the request.

**Fix.** `request_headers` may not name a header that the edge removes, and the message says what to write. Giving the client's
value would have turned `${header.x-forwarded-for}` from a trusted address into a forged one, with no change of the settings.

**Cost.** Settings with such a variable are refused.

**Test.** `crates/edge/tests/it/steps.rs`: `a_bad_step_is_refused_with_its_line_and_cause`.
