# F1115: Over TCP, `network_changed` makes a cut-off write wait 75 s (open)

The outside test of clients found it. Without the call it ends after 11 s.

**Cause.** A link that has been left is given up after 10 s in reach of an edge. Where UDP is blocked and no other request is open, nothing shows
that the phone is in reach.

**Tried, and undone.**

- Counting the app's report as that failed writes in a reported tunnel ([F1156](bug-F1156-reported-tunnel-cut-tcp-requests.md)).
- Dialling or pinging another link, and starting the 10 s at its answer, failed writes in a tunnel with a moment's signal ([F1253](bug-F1253-gap-in-a-tunnel-ended-a-tcp-write.md)).

**Next.** Have that other link answer throughout the 10 s.

**Test.** Expected to fail: `changing_links::a_write_over_tcp_that_a_new_network_has_cut_off_ends_long_before_its_deadline`.
