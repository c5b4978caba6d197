# F289: adding to `ignored_headers` refused identical retries

The second operator tester found it. Payments from before the reload got 403. No release has it.

**Cause.** A record was locked only by the headers that counted under the route's lists of that moment.

**Fix.** If the route ignores something that a request has, its caller has a second proof, over all that counts by default. That
one does not depend on the lists, and asks more than the first, so it opens nothing to a stranger.

**Cost.** 16 bytes in such a record.

**Test.** `callers::a_reload_that_changes_what_is_ignored_does_not_hide_a_caller`. The script passes.
