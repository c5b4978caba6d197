# F3364, F3365: a late write and another origin, each by a second way

The outside test of the cache's fixes found both. 0.6.0 has them too.

**F3364.** A write that got its 202 at the old edge after a take-over left the old body in the new edge's cache. The late writes were handed over only as the old edge yielded. It now sends them again before the new edge lifts its bars. If it is killed first, they are lost, as in a restart.

**F3365.** An owner lent another origin's tiles if the change was made inside `backends_file`. The file's path counted as a backend in common, and the list was read once. A loan now goes by the backends that each pool has at that moment.

**Tests.** `cache_changes::a_new_edge_shares_its_fetches_while_the_old_one_may_write_and_knows_what_may_yet_take_effect` and `city::nor_does_one_whose_file_of_backends_has_the_same_name_and_lists_others`.

**Cost.** Each loan hashes its pool's backends at both edges. A pulse between two edges has a new field.
