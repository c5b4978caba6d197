# F1042: a take-over sent payments to a frozen backend that had been taken out

The outside test of upgrades found it.

**Cause.** The heir began with every backend up.

**Fix.** It probes them all before it takes over, which needs nothing of an older elder. With no health check only silence counts, and only beside a peer that answers, since some servers drop `OPTIONS`. So a pool with no health check that is all frozen still starts as up.

**Test.** `standing::an_heir_sends_no_payment_to_a_frozen_backend`.

**Cost.** A take-over waits up to 4 s for probes, and as long for first lookups.
