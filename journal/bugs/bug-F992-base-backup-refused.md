# F992: The manual's `pg_basebackup` was refused for the manual's role

The outside test of upgrades found it.

**Cause.** The page used the ledger's URL, whose role may not replicate. Its test ran as the superuser.

**Fix.** The page says which login and machines the command needs. It costs nothing.

**Test.** `manual::three_shards_are_set_up_and_backed_up` runs it with the login that the page names.
