# F3096, F3097: purged tiles were served while a long purge ran

The outside test of the cache found both: with 1.3 million entries, and with 400 purges of single hosts.

**Cause.** A purge held only where it had already removed, and one host's purge read every host's keys.

**Fix.** [A look-up asks the pending purges](../cache-terms.md), and the index is ordered by host.

**Tests.** `a_purge_holds_before_it_has_removed_anything_and_its_sweep_spares_what_came_later` and `a_purge_reads_only_its_own_hosts_keys`, in the store.

**Cost.** One atomic load for each hit, and one hash of its prefixes while a sweep runs.
