# F1062: The access log blamed clients for requests that a drain cut

The outside test of take-overs found it. A client that read until it was cut off was logged as `abandoned`.

**Cause.** A line knew only that its request had been dropped, and not by whom.

**Fix.** The server marks a connection that it closes at the end of a drain or for memory. Its requests end as `closed`, and a drain warns of how many busy connections it cut.

**Cost.** `end` has a fourth value.

**Test.** The command's `take_over::open_work::requests_that_the_edge_cuts_are_not_blamed_on_their_clients`.
