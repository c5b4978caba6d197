# F198: A doubt was settled with another host's receipt

The second operator tester found it. Two shops used one key. One payment had completed, and its record settled the other,
which never ran.

**Cause.** `reconcile` and `resolve` looked for other uses of a key only among the unsettled ones.

**Fix.** Evidence that does not name the host counts only if the ledger has no other record of that key, settled or not.
This holds for `ran=false` too. A use that has expired from the ledger cannot be seen.

**Cost.** Four scans on each shard for each doubt that is settled without a host. Not measured.

**Test.** `doubts::another_hosts_payment_says_nothing_of_a_doubt`.

## What was left

Once the other host's payment had expired, its record settled the doubt again.

**Fix.** A record with no host counts only while the ledger has expired and lost nothing. After that it needs a `host` column, or `--host`, which also
leaves other hosts' doubts alone. A SQLite ledger of an earlier release counts as having expired keys, since nothing in it says otherwise.

**Cost.** On a ledger in real use, `reconcile` has to be told the host.

**Test.** `freeing::the_record_of_another_hosts_expired_payment_settles_nothing`, and `gaps`.
