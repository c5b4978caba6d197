# F1467: A change of `server_name` sent a payment to a hung backend

The outside test of take-overs found it, after a reload and after a take-over. The payment ended as unknown.

**Cause.** Since the fix of [F1345](bug-F1345-shared-url-shares-health.md), a backend with another server name was a stranger. With no health check, it began as healthy.

**Fix.** A backend that has failed its probe stays out of that pool until it passes one, whatever settings of the pool change.

**Cost.** If the new name cures it, it is back only after its next probe.

**Test.** `standing::a_frozen_backend_stays_out_when_its_pool_gets_another_server_name`. `standing::a_backend_that_another_server_name_cures_comes_back` holds the return.
