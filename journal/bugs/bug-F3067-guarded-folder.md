# F3067: a guarded folder inside a public one was served with no password

The outside test of the recorded issues showed it, with `public` at `/static` and `public/reports` behind a password.

**Cause.** Each folder was loaded by itself.

**Fix.** A folder knows where each of its files really lies. Settings are refused if a route would serve a guarded folder's file
without those guards.

**Cost.** Such settings must move the folder, or guard both routes.

**Test.** `crates/edge/tests/it/other_ways.rs`: `a_guarded_folder_that_another_route_would_serve_is_refused`.
