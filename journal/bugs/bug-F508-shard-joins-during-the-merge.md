# F508: a SQLite shard that joined during the migration was left out of it

A second reading of format 2 found it before any release.

**Cause.** `migrate` read the old map once, before a merge that can take minutes. An earlier release's `join` and `spread` could meanwhile move keys
to a file that was not listed, and those keys could then run again.

**Fix.** The transaction that fences and opens the first file reads its map again, as the migration on PostgreSQL does. `spread` gives every shard the new map
before it moves a key, so that file knows. If the map has grown, the command refuses, and can be run again with every shard listed.

**Test.** `a_file_that_gains_a_shard_during_the_migration_is_not_opened_without_it`. Before the fix, the migration succeeded.
