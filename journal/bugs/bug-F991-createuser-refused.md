# F991: The manual's `createuser` was refused by the manual's `pg_hba`

The outside test of the cluster found it.

**Cause.** The commands named no host, and the printed rules admit only TLS. No test ran that text.

**Fix.** They name the host, the port and the superuser. It costs nothing.

**Test.** `manual::three_shards_are_set_up_and_backed_up` starts nine members from the page's own settings, and runs its commands.
