# F3063: an encoded space took a stranger past a guard

The outside test of the design's leads found it. Behind the edge, an nginx with `proxy_pass` and `$uri` read
`/admin%20HTTP/1.0%0d%0ax:` as `/admin`.

**Cause.** The edge knew that a decoded `?`, `#` or NUL can end a path, but not that a space or a line break can.

**Fix.** Each of the three gives a further reading. They are separate, since a server may trim one and stop at another.

**Cost.** Beside a route `/pay`, the path `/pay%20day` gets 400.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_path_that_is_another_routes_if_it_ends_at_a_space_or_a_line_break_is_refused`.
