# F233: `reconcile` stored a status from the route's own `refused_statuses`

The ledger's fix tester found it. With `refused_statuses = [503]`, the record of a refused first attempt settled the second,
and every retry got the 503. The fix to F199 had left this.

**Cause.** The command had a fixed list of statuses that may be of an earlier attempt, but a route may refuse with any from 400 up.

**Fix.** Such a status settles nothing unless the operator names it with `--final-status`. Storing the route's list in the claim
was not tried: it would say nothing of earlier releases' claims, or of a list that has changed between two attempts.

**Cost.** An export with declined payments needs the flag. Without it they stay in doubt, and the command says why.

**Test.** `doubts::a_status_that_a_route_may_refuse_with_is_stored_only_if_it_is_called_final`.
