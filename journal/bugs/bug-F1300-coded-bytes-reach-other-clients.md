# F1300: a cache gave coded bytes to other clients

- **Found by** the outside test of proxies, before any release had the end mark.
- **How it showed.** Once Varnish had revalidated a coded response, curl and 0.4.0 phones got its length prefixes in their bodies.
- **Cause.** Only `vary` kept the coded form apart, and the backend's 304 replaced it.
- **Fix.** A coded response says `no-store, no-transform`, which the client takes off again. For a cache that is set to store it anyway, a 304's `vary` keeps the name. A 304 with no `vary` gets none, since it would replace the backend's.
- **Tests.** `relayed_codings::no_proxy_may_store_a_coded_response_but_the_app_may` and `a_304_takes_nothing_from_a_stored_vary`.
- **Cost.** Phones no longer fill a proxy's cache with responses that have no length. The edge's cache and the app's still work.
