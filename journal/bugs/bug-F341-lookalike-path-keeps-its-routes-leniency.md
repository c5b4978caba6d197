# F341 and F345: Paths that look like a route's still escaped its rules

The core tester found both. They are gaps in the fixes of F170 and F248, and 0.2.0 has them too.

- **F341.** `/api` had `require_key` and `backend_deduplicates`, and `/api/pay` only the first. A payment at `/api/pay.json` was charged twice.
- **F345.** A POST with no key to `/shop/index.php/pay` ran the handler of `/shop/pay` under `php -S`.

**Cause.** The other route counted only if it added `require_key` or `user`. And a script was dropped only with all that came before it.

**Fix.** Every route that a path may mean restricts it, keyed or not, since a key counts on every route. A path is also read with only its
script's segment left out. A route that the path's own lies within still counts only if it demands more, or `/cloud/index.php/x` would lose all
settings of `/cloud` to `/`.

**Cost.** Such a path loses a leniency that only one of the two routes has.

**Test.** `routes::a_path_that_looks_like_a_stricter_route_keeps_none_of_its_own_routes_leniency` and
`routes::a_script_in_a_folder_gets_the_rules_of_that_folders_protected_route`.
