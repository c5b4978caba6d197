# F3016: One anonymous request barred a route's voids

The outside test of payments found it. FastAPI redirected `/pay//` before any handler ran.

**Cause.** Any unmarked status under 400 was taken for a handler with no row.

**Fix.** A redirect that only adds or removes slashes is stored, and bars nothing.

**Test.** `voids::a_redirect_that_only_mends_slashes_bars_nothing`.

**Cost.** A stranger can still bar a route on which some path gives any other unmarked 2xx or 3xx, such as a login page.
