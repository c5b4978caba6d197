# F1541: A write that outlasted the old edge left the old body in its heir's cache

The outside test of the operator's tools found it. A slow POST with no key was still at the backend when the old edge exited. The heir cached the old body, and the write took effect 2 s later. **It is narrowed.**

**Cause.** The bequest had only writes that were already unsettled. An open one was reported when it was dropped, by a task that nobody awaited, or never if the edge was killed.

**Fix.** The store lists the open writes. A drain ends by reporting each as unsettled, and waits up to 5 s for its removals to be confirmed.
An elder also sends its heir that list with each pulse, and each addition before the write goes to a backend. When the tie ends, the heir takes what is listed for unsettled.

**Options not built.** Reporting every open write as unsettled at the take-over needs no new note. But a write that ends well, or is refused, would keep its URL out of the cache for 60 s.
Suspending the heir's whole cache after a kill would send every read to the backends for a minute.

**What is left,** by reading. An elder of 0.4.0 says nothing of its open writes. After a kill, nothing is known to an heir of 0.4.0, nor of more than 64 KiB of URLs,
nor of a write whose note found the tie full in the last 500 ms, nor to a later heir that the elder had not yet sent a list.

**Test.** In `take_over::hangs`: `a_write_that_outlasts_the_old_edge_keeps_its_url_out_of_the_cache`, `so_does_one_that_is_open_when_the_old_edge_is_killed` and `one_that_ends_in_time_does_not`.

**Cost.** Each write takes three more short locks. There is a new kind of note, which 0.4.0 skips. An exit takes up to 5 s longer if another edge hangs.
