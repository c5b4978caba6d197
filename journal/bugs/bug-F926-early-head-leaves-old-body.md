# F926: a write whose head came before it had saved left the old body cached

The outside test of the edge found it. After the writer had read "saved", its GET got the old body as a hit.

**Cause.** The write ended at its response's head, and a read then stored the old body again.

**Fix.** A write [lasts until its response ends](../cache-changes.md), and nothing is stored meanwhile.

**Test.** `cache_changes::a_write_lasts_until_its_response_ends`, and the model in `cache_model`.

**Cost.** A URL is not cached while the response to a write of it is open.
