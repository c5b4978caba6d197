# F3098: a 404, a 302 or a `pragma: no-cache` response stayed fresh for weeks

The outside test of the cache found it, with `cache_default_ttl = "2s"` and an old `last-modified`.

**Cause.** What the default lifetime left out fell to the guess of a tenth, which had no cap and looked at neither the status nor `pragma`.

**Fix.** One function gives every unstated lifetime. The guess is capped by the route's default, or a day. `pragma` has none, and a temporary redirect needs the origin's own `public`.

**Test.** `cache_terms::a_guessed_lifetime_is_capped_and_never_given_to_what_may_not_have_one`.

**Cost.** A file with no stated lifetime that is over ten days old is revalidated daily.
