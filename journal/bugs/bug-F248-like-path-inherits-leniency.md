# F248: A path that looked like a route got its `backend_deduplicates`

The edge's fix tester found it. `/pay.php` reached another handler than `/pay`, and was charged twice after a broken connection.
The fix of F170 had caused it, and no release has it.

**Cause.** Such a path was given the whole of the route that it might mean.

**Fix.** It keeps its own route, gains the other's `require_key`, `user` and credentials, and of the settings that relax a rule
has only what both allow.

**Cost.** A small allocation for each such request. `/pay.json` does not get the time limits of `/pay`.

**Test.** `routes::a_path_that_only_looks_like_a_route_gets_none_of_its_leniency`.
