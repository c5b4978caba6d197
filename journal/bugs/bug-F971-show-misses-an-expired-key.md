# F971: `show --user` called a user's expired key another's

The outside test of leads found it, after `migrate --per-user`.

**Cause.** Commands had a list of a key's addresses of their own, which lacked the one that an old row expires to.

**Fix.** They use the edges' list.

**Test.** `readings::among_crowds_of_users_each_key_has_one_reading`.

**Cost.** Without `--host`, `show` prints one line for all expired uses of a key.
