# F1115: Over TCP, `network_changed` made a cut-off write wait 75 s

The outside test of clients found it. Without the call it ended after 11 s.

**Cause.** A link that has been left is given up after 10 s in reach of an edge. Where UDP is blocked and no other request is open, nothing showed
that the phone was in reach.

**Tried, and undone.** For a silent TCP link on an earlier network, the app's report counts as that.

**Test.** `changing_links::a_write_over_tcp_that_a_new_network_has_cut_off_ends_long_before_its_deadline`.

**Why.** If an app reports a new network as a long tunnel begins, and the old address returns, such a write has already ended as unknown. That is F1156, which was worse, so this bug is open.
