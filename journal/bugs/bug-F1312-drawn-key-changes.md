# F1312: a drawn key changes between attempts (open)

The comparison of the manual's pages found it. guarantees.md promises every attempt the same key, and protocol.md lets a client change a key that it drew.

**Cause.** While no attempt can have run, `send` draws another key to avoid a shard that is down, or to date it. For a while the promise was given that exception, which was no fix.

**Why it stays.** Without it, a third of new payments on three shards would wait out each failover. No other fix was tried.

**Test.** `a_drawn_key_stays_the_same_when_its_shard_turns_out_to_be_down`, which is expected to fail.
