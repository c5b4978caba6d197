# Only a fetch that began after the last change may store

**Problem.** The [cache](cache.md) took a change for a moment, and a resource for its exact text. So an old body came back by another spelling (F927, F928), or from a fetch that began during
a change (F926, F932, F933) or ended after a newer one (F929).

**Design.** A response is served only under its exact key. It is removed by a folded name, which ignores the port, case, escapes, parameters and empty segments. A fetch gets its right to store
as it begins, unless a write or a purge of that name is under way. It loses the right to any change, and to a later fetch that has stored. `cache/rights.rs` holds all of that.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Finding all spellings | An index from names to keys, which each slot leaves as it is dropped. Hits do not read it, and keys keep the text that 0.4.0 hands over. | A generation in a slot of its own: each hit would fold its URL and look twice, and removed bodies would keep their memory. A fixed table of generations by hash, where writes would keep removing strangers. |
| A write of unknown outcome | Store nothing for 60 s. A backend's 202, 502 or 504 counts as one, and so does a stream that its client cancels. | Removing again after that time, which serves the old body until then. |
| A route whose cache is off | Its writes remove too. | Purging at each reload, which misses the requests that are under way. |
| A range of what cannot be stored | Cut it from the one response. | Passing the 200 on, which is valid, but sends a phone all of an archive. |
| A far range (F1130) | Decide before asking: a range that may begin beyond any stored body is sent as it came. A 206 of a body that fits has the next miss fetch it all. | Cutting any range, which read 4 GiB for 100 bytes. Asking again if the response is public: it runs a read twice, and leaves private files slow. |

One second request remains. If the edge's own condition gets a 304 that names another response, there is nothing to give the client. That read has not run, so it is sent as it came.

**Limits.** An heir learns of 4 MiB of URLs whose 60 s are running, and starts those anew. Nothing tells the edge of a write that takes effect later.
Anyone can keep a URL out of the cache with one cancelled stream a minute. The edge cannot tell that from a write which its backend goes on to apply. Storing for 1 s at a time would bound the load,
and was rejected because it serves the old body for that second.
