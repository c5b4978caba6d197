# F1378: A hung elder beside 0.4.0 left an old body in its heir's cache

It is what remained of [F1376](bug-F1376-deposed-edge-tells-no-heir.md). The old edge was paused for 10 s, the new one cached a ride as unpaid, and the old one woke and ended the payment. **It is narrowed.**

**Cause.** Once an heir has gone on without its elder, an elder of 0.4.0 sends no removal, and an heir of 0.4.0 reads none.

**Fix.** The offer says which elders always report their removals. An heir that leaves any other behind empties its cache, and stores nothing until that has exited.
It does the same from its start for such an elder further up the line, since the edge in between may leave that behind at any time.

An elder whose heir of 0.4.0 has left it behind purges that heir by the admin address, as each write ends. If that fails, it logs a warning.

**A wrong guess.** The end of the tie seemed to show the elder's exit. But an elder of 0.4.0 that has only payments left closes the tie as it wakes. So the heir also watches the process that made the tie.

**What is left.** An heir of 0.4.0 with another `admin` address cannot be purged, since it tells its elder no address.
By reading, an elder of 0.4.0 in another process namespace cannot be watched, so its heir caches again when the tie closes.
A further heir of 0.4.0 keeps an old body too, as `twice/rollback_forgets_a_woken_elder_of_0_4_0.py` shows. One of this build [does not](bug-F1631-second-take-over-forgets-a-woken-elder.md).

**Test.** In `take_over::rollbacks`: `nothing_is_cached_while_an_edge_of_0_4_0_that_was_left_behind_lives`, `nor_after_another_take_over` and `an_edge_that_was_left_behind_purges_an_heir_of_0_4_0`.
`also_one_that_has_another_admin_address` is expected to fail.

**Cost.** Backends get every read while a hung edge of 0.4.0 lives, and after a second take-over while a healthy one drains. An heir of 0.4.0 loses its whole cache with each such write.
