# F19: `join --replace` threw the clock forward

The operator tester found it. With a replacement whose clock was behind, the healthy shard deleted all its keys.

**Cause.** A running edge read the lost store's last clock with the new store's offset, took that for the latest time, and
had the other shards jump to it.

**Fix.** An edge no longer uses what a replaced store said (F24). A place's offset also only ever grows, and the command
moves the new store's clock up to match, so even an edge of 0.2.0 can only read the old clock as behind. And a jump no longer
ages any key (F13).

**Cost.** None seen.

**Test.** `aging::a_replacement_whose_clock_is_behind_does_not_move_the_ledgers`.
