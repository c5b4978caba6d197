# F25: Restoring shard 0 let edges of 0.1.0 pay again

The operator tester found it. After a restore from before `spread`, an edge of 0.1.0 ran again 7 of 20 payments that shard 1
held.

**Cause.** The restored store got the newest map, but not the trigger that refuses programs that know of no map.

**Fix.** Whoever writes a map that calls for the fence puts up the fence first, be it a command or an edge. `spread` puts it
up on every run, which mends a ledger that has already lost it.

**Cost.** One more statement for each shard at each change of the map.

**Test.** `restores::a_restored_first_shard_shuts_out_programs_that_know_of_no_map_again`.
