# F3093: a page that was stored under `cache_is_public` went to strangers after that was withdrawn

The outside test that followed others' leads found it, with a reload on a route that kept `cache_default_ttl`.

**Cause.** The key spelled "the route is public" and "the request was anonymous" alike, and left out the settings that make a request anonymous.

**Fix.** The key names which of the two it was, and for the second the route's `ignored_headers`, `credential_headers` and `caller_headers`.

**Test.** `cache_terms::a_response_is_found_only_under_the_statement_that_let_it_be_stored`.

**Cost.** A take-over from 0.6.0 brings no responses of routes that have these settings or ignore a parameter.
