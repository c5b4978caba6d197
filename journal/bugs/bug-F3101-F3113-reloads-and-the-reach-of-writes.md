# F3101, F3113: a reload let a write miss its tile, and made a city fetch all tiles again

The outside test of the cache found both.

**Cause.** A write was named by its route's present list of ignored parameters, while entries of earlier lists stayed. The record of changes held only the cached prefixes, and so began anew when those changed.

**Fix.** [A write finds its names as it ends](../cache-terms.md), and a route is purged when it begins to be cached or its list changes. That purge is all that the record of changes needs.

**Tests.** `cache_terms::a_write_reaches_its_url_under_every_list_of_ignored_parameters_that_a_reload_brings` and `city::a_reload_that_caches_another_route_leaves_what_may_be_borrowed`.

**Cost.** A new cached route also purges the cached routes under its prefix. A write that no cached route covers now takes no lock.
