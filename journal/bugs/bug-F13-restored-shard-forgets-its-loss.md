# F13: A restored shard stopped refusing lost keys early

The operator tester found it. A shard was restored from an old backup, as the manual says. Its `may_be_lost` refusal ended
about a second after the edge started, and retries were charged again.

**Cause.** The loss was dated by the backup's clock. The shard then caught up with the others, and its horizon jumped along,
past the loss.

**Fix.** The store now holds the horizon back itself. A trigger on the clock notes each *gain*, the part of a move that no
time on the store's machine accounts for, and subtracts it from the proposed horizon until the horizon has come to it. Being
a trigger, it binds edges of 0.1.0 and 0.2.0 too.

Bringing the clock up before noting the loss was rejected: it misses rollbacks that an edge finds, and F20. Limiting the
horizon to one step a tick was rejected too, as every outage would lengthen the retention for good.

**Cost.** Keys from before a gain are kept longer by that gain, in the ledger's terms, which is the retention in real time.
Each tick runs three more small statements. Not measured.

**Test.** `aging::a_shard_restored_from_an_old_backup_goes_on_refusing_lost_keys`, and
`an_earlier_release_cannot_expire_keys_early_by_its_ticks`.
