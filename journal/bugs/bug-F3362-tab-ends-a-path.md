# F3362: an encoded tab took a stranger past a guard

The outside test of the fixes found it. Python's `http.server` behind nginx split the request line at the tab.

**Cause.** The fix of F3063 listed three bytes, and not the class.

**Fix.** A path may end at any white space of ASCII or Latin-1, and at the separators that Python takes for such.

**Cost.** Beside a route `/pay`, a few more odd paths get 400.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_path_that_is_another_routes_if_it_ends_at_a_space_or_a_line_break_is_refused`.
