# F1115: Over TCP, `network_changed` made a cut-off write wait 75 s

The outside test of clients found it. Without the call it ended after 11 s.

**Cause.** A link that has been left is given up after 10 s in reach of an edge. Where UDP is blocked and no other request is open, nothing showed
that the phone was in reach.

**Tried, and undone.** Counting the app's report as that failed writes in a reported tunnel ([F1156](bug-F1156-reported-tunnel-cut-tcp-requests.md)).

**Fix.** When a TCP link of an earlier network falls silent, the client dials, or pings the link that it has. Only an answer after that starts the 10 s, as it does with no report.

**Tests.** `changing_links::a_write_over_tcp_that_a_new_network_has_cut_off_ends_long_before_its_deadline`, and for F1156
`changing_links::a_write_over_tcp_outlasts_a_tunnel_that_the_app_reports`.

**Cost.** One handshake, which the next request would have needed.
