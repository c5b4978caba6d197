# F1042: a take-over sent payments to a frozen backend that had been taken out

The outside test of upgrades found it.

**Cause.** The heir began with every backend up.

**Fix.** It probes them all before it takes over, which needs nothing of an older elder. With no health check only silence counts, and only beside a peer that answers, since some servers drop `OPTIONS`.

The outside test of pools showed that this missed a lone backend, and one whose peers drop probes for unknown hosts. So the elder's offer also names the backends that fail `OPTIONS`, with the host to ask for, up to 32 KiB of them. They stay out until they pass a probe.

**What is left.** An elder of 0.4.0 names none, and no elder names a backend that it had yet to find frozen. With no health check and no peer that answers, such a backend still starts as up.

**Test.** `standing::an_heir_sends_no_payment_to_a_frozen_backend` and `standing::an_heir_sends_no_payment_to_a_lone_backend_that_its_elder_had_taken_out`.

**Cost.** A take-over waits up to 4 s for probes, and as long for first lookups.
