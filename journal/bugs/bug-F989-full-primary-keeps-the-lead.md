# F989: A primary with a full disk kept the lead

The outside test that followed up leads found it. Payments got 503 for the 60 s that were watched, beside two healthy standbys.

**Cause.** Standbys looked only for silence and stalled WAL, and WAL still fits in a file that exists.

**Fix.** A primary with under 16 MB free, or on which a trial write fails, gives the key to a standby with room, if both standbys are trusted. A full node takes no lead back.

**Test.** `failover::a_primary_with_a_full_disk_gives_way_and_rejoins_once_it_has_room`. The older test of a full primary now stops its guard meanwhile, so that writes still fail.

**Cost.** One small write a second on each node, which is not synced.
