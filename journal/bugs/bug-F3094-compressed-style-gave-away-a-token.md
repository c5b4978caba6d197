# F3094: a compressed style gave one caller's token to all

The reading of the project's own records found it. The manual stated it as a limit.

**Cause.** The search for an ignored parameter's value read the stored bytes as they were, and skipped short values.

**Fix.** The body is decoded first, and is not stored if that fails. The search is for four of the value's runs of letters and digits, in their order, which no escaping of URLs, JSON or HTML changes. A short value is sought as `name=value`. Refusing all coded bodies was simpler, but most vector tiles come gzipped.

**Test.** `cache_terms::a_token_is_found_in_a_body_that_is_escaped_or_compressed`.

**Cost.** A miss with an ignored parameter decodes a coded body once, on its worker. An origin that wraps the token in base64 still hides it.
