# F939: any machine that could read the metrics could empty the cache

The manual said so, and the outside test of the edge showed it: with the origin down, a stranger's purge turned a tile into a 503.

**Cause.** Purges share the admin address, which checked no caller.

**Fix.** A purge must come over loopback, or have the token in `purge_token_file`. A listener of its own was rejected, since it would be one more port to hand over, and still check nobody.

**Test.** `purgers::tests::with_no_token_no_other_machine_may_purge` and `cache_changes::a_purge_needs_the_token_once_there_is_one`.

**Cost.** Tools that purge from another machine need the token.
