# F943: An expired order number ran again if many users had it

The outside test of operators' tools found it. After `migrate --per-user`, 22 of 30 users' expired `order-1` were charged again.

**Cause.** Only the first 8 kept addresses of a text were read, and the user's own was not asked for by name.

**Fix.** `Places` lists where a key's old rows can be, and each of its ranges is read to its end ([design](../one-reading-of-a-key.md)).

**Test.** `readings::among_crowds_of_users_each_key_has_one_reading`.

**Cost.** On a host that `scope --per-user` declared after a migration, an edge reads all kept addresses of a text once, and at each payment while an old row of that text is live.
