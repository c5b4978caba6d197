# F3371: `${header.via}` had the edge's own value

The outside test of the fixes found it. The variable gave `1.1 mine, 2 larkwire`.

**Cause.** The fix of F3077 refused the headers that the edge removes, and `via` is only added to.

**Fix.** `request_headers` may not name `via` either.

**Cost.** Settings with that variable are refused.

**Test.** `crates/edge/tests/it/steps.rs`: `a_bad_step_is_refused_with_its_line_and_cause`.
