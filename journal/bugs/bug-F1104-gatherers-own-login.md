# F1104: A gatherer with its own login broke dumps, and no edge used it

The outside test of the operator's tools found it. Both `pg_dump` and edges were denied the table `larkwire.gatherers`.

**Cause.** The table belonged to the login that made it.

**Fix.** A gatherer gives it to the ledger's owner, also where an earlier release made it. It costs nothing.

**Test.** `streams::a_gatherer_with_a_login_of_its_own_is_used_by_edges_and_stops_no_dump`.
