# F185: listing one credential turned off all others

The second core tester found it. Callers with `authorization` got 403 for their own retry.

**Cause.** A route's list replaced the known names.

**Fix.** It adds to them. That is safe now that all other headers must match too.

**Cost.** A route that used its list to leave out a shared secret has to put that in `ignored_headers`.

**Test.** `callers::a_route_that_lists_a_credential_still_knows_the_usual_ones`.
