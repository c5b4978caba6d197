# F941: a response with no `vary` replaced a URL's variants

The test against other proxies' bug reports found it. After one request with no origin, browsers lost their CORS header.

**Cause.** It took the slot that says by which fields the URL varies.

**Fix.** While there are variants, it is stored as one more.

**Test.** `cache::a_response_with_no_vary_is_one_more_variant_where_there_are_some`.

**Cost.** A take-over does not copy that variant.
