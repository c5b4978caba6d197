# F1214: event streams got 503 beside an empty backend

The outside test of pools found it. With 75 streams at one backend and one long poll at the other, 40 of 40 new streams were refused.

**Cause.** The choice of a backend counted it as full only at its whole limit, but admission refuses some requests earlier.

**Fix.** Both now use one check. So background reads, heavy connections, hedges and routes over their share also go where there is a place for them.

**Test.** `standing::a_stream_goes_to_the_backend_that_has_a_place_for_it`.

**Cost.** The check runs for each backend that is compared. Such requests can now overflow to backends of a later priority, as others do.
