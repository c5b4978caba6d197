# F164: An edge that was removed while on trial was adopted

The wire tester found it. `set_edges` was called while the client tried a return from TCP to QUIC, and all requests then went to
the removed edge.

**Cause.** The list was checked when a dial finished, and a new list retired only links that were in use.

**Fix.** Every link, however it was found, is checked against the list as it is adopted, under the lock that publishes it.

**Cost.** In that case the working TCP connection is replaced too.

**Test.** `reach::an_edge_that_is_removed_while_it_is_on_trial_gets_no_request`.
