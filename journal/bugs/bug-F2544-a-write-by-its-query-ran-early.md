# F2544: A GET with `?_method=DELETE` ran as early data

A test from outside found it. A copy of the flight then ran it again at a second edge.

**Cause.** The rule on what may go early is in the HTTP/3 crate, and knew only of headers. The rule on queries came later, in a crate above it.

**Fix.** The rule on queries has moved down. Both ends' gate for early data calls it, as the client's and the edge's test of a read do.

**Tests.** `early_data::a_client_sends_nothing_early_but_a_get_or_head_with_no_key_and_no_body`, and `so_does_a_get_whose_query_names_a_method`.
