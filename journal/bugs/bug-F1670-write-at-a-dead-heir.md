# F1670: A write that was open at an heir that died left the old body in its elder's cache

The outside test of the take-overs' fixes found it. The new edge was killed under a write. The old one took charge again, and served the old body for its max-age.

**Cause.** Only elders list their open writes (F1541). An heir's death removed nothing.

**Fix.** When the tie to its heir ends, an edge empties its cache and stores nothing for 60 s, before it takes charge. Its elders do the same. An edge that takes over meanwhile is given the time that is left. An edge of 0.4.0 that is told so only empties its cache.

**Option not built.** Heirs could list their open writes too. But several heirs share one tie, one of 0.4.0 lists nothing, and a list can be cut short or dropped.

**Test.** `take_over::hangs::a_write_that_is_open_at_a_dead_heir_keeps_its_url_out_of_this_cache_and_the_next`, and the store's `a_write_with_an_unknown_target_bars_every_fetch_for_its_time`.

**Cost.** For a minute after an heir's death every read goes to a backend. There is a new kind of removal.
