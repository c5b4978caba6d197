# F1485 (open)

A handle from an edge that started while its shard was down can run at that shard and at its restored dump. The outside test of F1166's fix found it.

**Cause.** Such a handle has an empty reading for that shard, which never counts as older than the copy. No fix has been tried.

**Test.** known-bugs/cases/twice/handle_from_a_shards_outage_runs_at_its_dump.py.
