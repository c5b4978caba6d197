# F251: The gauge counted one doubt twice

The edge's fix tester found it, on a route with `user`. A key in quotes was counted twice too.

**Cause.** The store counted rows, and such a payment has more than one.

**Fix.** A row that repeats another has 24 fixed bits in its token, which the store can read. On PostgreSQL a new function counts, since the one that applies
batches belongs to the format. Having every edge list the claims as an operator does would have cost 400 more connections in an incident.

**Cost.** Rows that earlier releases wrote are still counted each. On PostgreSQL a count scans the claims twice. Not measured.

**Test.** `counts::a_payment_with_several_rows_is_one_doubt`.
