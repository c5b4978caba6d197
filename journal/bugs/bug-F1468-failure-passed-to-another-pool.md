# F1468: An heir held one pool's failure against another

The outside test of take-overs found it, with two hosts behind one plain URL. 2 of the well host's 107 payments got 503.

**Cause.** The offer named a backend by URL, server name and health check, which the two pools shared.

**Fix.** It names the pool too, and the pools in which that backend has not failed. Any other pool that asks it the same still inherits the failure, as a renamed one must.

**Cost.** Fewer backends fit the offer's 32 KiB. A well pool that is renamed in the take-over still inherits the other's failure. That is F1470, which `standing::nor_against_one_that_is_renamed` shows.
The offer names no routes, so the heir cannot tell which of the two hosts a new name serves. A wrong guess the other way would send payments to the hung one, and leave them in doubt.

**Test.** `standing::an_heir_does_not_hold_one_pools_failure_against_another_at_the_same_url`.
