# F350: An attempt that lost the shared address did not read it again

The operator tester found it, by pausing PostgreSQL while `user` was being added: up to 37 of 60 pairs ran twice. It is the rest of
[F334](bug-F334-two-namings-win-as-a-claim-is-freed.md).

**Cause.** The second look left out an address whose write had failed, although another user's row there counted as no bar.

**Fix.** An attempt that is about to run reads again every row that it has not written, with no exception.

**Cost.** None. An attempt that is already refused no longer takes that round trip.

**Test.** `scope_changes::an_attempt_that_lost_the_shared_address_looks_there_again`, in which triggers play the other edge.
