# F181: Short urgent POSTs starved everything else

The wire tester found it. Beside sixty urgent POSTs of 8 KB, an upload got nothing and failed, and a POST of 300 bytes took 57 s.

**Cause.** Only long bulk messages ran up a debt to less urgent ones. Short ones were woken first, and may use a reserve of the peer's credit, so
they kept the credit below the point at which anything else could write.

**Fix.** Every level runs up a debt, as [F140](bug-F140-long-upload-starves.md) describes. A payment may reach into the reserve by as much as
urgent messages hold unacknowledged, since that comes back to them. Making them simply leave the debt was rejected: behind a body
that the peer does not read, they would be shut out for good.

In the test the upload now gets 25%, and the small POST takes 0.8 s.

**Cost.** Urgent messages that fill the link lose that quarter. The rest was measured with F140.

**Test.** `shares::a_flood_of_short_urgent_messages_leaves_the_rest_their_quarter`.
