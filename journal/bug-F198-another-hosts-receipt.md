# F198: A doubt was settled with another host's receipt

The second operator tester found it. Two shops used one key. One payment had completed, and its record settled the other,
which never ran.

**Cause.** `reconcile` and `resolve` looked for other uses of a key only among the unsettled ones.

**Fix.** Evidence that does not name the host counts only if the ledger has no other record of that key, settled or not.
This holds for `ran=false` too. A use that has expired from the ledger cannot be seen.

**Cost.** Four scans on each shard for each doubt that is settled without a host. Not measured.

**Test.** `doubts::another_hosts_payment_says_nothing_of_a_doubt`.
