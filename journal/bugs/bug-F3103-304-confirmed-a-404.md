# F3103: a 304 confirmed a stored 404

The outside test that followed others' leads found it, with a tile that was published with an old date.

**Cause.** Any stored response gave a condition, though an origin weighs conditions only where it would succeed.

**Fix.** Only a stored success gives one.

**Test.** `cache::only_a_stored_success_is_revalidated`.

**Cost.** A stale error or redirect is fetched whole.
