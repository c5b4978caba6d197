# F7: A primary with a hung disk was never replaced

The ledger tester found it. The primary's syncs blocked, and no payment ran in 100 s.

**Cause.** Any answer to a query counted as a sign of life.

**Fix.** Standbys now go by WAL. If none has arrived for a second, they make the primary write some. If neither has received any for 15 s, one takes the key.

**Cost.** An idle ledger writes a few small WAL records a second. A primary that stalls for 15 s is replaced even if it would have recovered.

**Test.** `elections::a_primary_whose_disk_hangs_is_replaced_and_rejoins`.
