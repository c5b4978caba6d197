# F252: Writes behind a script got 400 if the route `/` required keys

The edge's fix tester found it. `/cloud/index.php/login` was refused although `/cloud` had a route and a pool of its own. The fix
of F170 had caused it, and no release has it.

**Cause.** Whatever follows a script fits the route `/`, which then counted as a protected route in another pool.

**Fix.** A route in another pool does not count if the request's own route was carved out of it.

**Cost.** None.

**Test.** `routes::a_script_in_a_pool_of_its_own_is_no_way_into_the_route_that_it_was_carved_from`.
