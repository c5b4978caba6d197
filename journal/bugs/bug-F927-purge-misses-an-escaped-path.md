# F927: a purge whose prefix had a percent escape removed nothing

The outside test of the edge found it. `/purge?prefix=/tiles/fonts/Open%20Sans` said `purged 0`.

**Cause.** The prefix was decoded, and compared with targets that were not.

**Fix.** Both are [folded](../cache-changes.md) in the same way.

**Test.** `cache_changes::a_purge_takes_a_prefix_as_it_stands_in_a_url_and_removes_every_spelling`.

**Cost.** A purge also removes URLs that differ only in case.
