# F3062: a request that passed another route's guards lost `x-forwarded-for`

The outside test of the gateway found it. Express took a stranger at `/admin.json` for 127.0.0.1.

**Cause.** The edge removed the headers that the other route sets, after it had added its own under the same names.

**Fix.** The edge's four fields stay, and only the client's go.

**Cost.** None.

**Test.** `crates/edge/tests/it/other_ways.rs`: `another_routes_edits_leave_the_edges_own_headers`.
