# F1304: a cut body from nginx's cache passed for whole

- **Found by** the outside test of proxies.
- **How it showed.** nginx stored half of a response that it had fetched over HTTP/1.0 for another client, and gave it to a phone that wanted an end mark.
- **Cause.** Only coded responses named `larkwire-end` in `vary`, so a plain one matched every request.
- **Fix.** A response with no length to an HTTP/1.0 peer names it too. Other peers can see a cut, and some caches store nothing with an unknown `vary`.
- **Test.** `relayed_codings::what_a_cache_got_without_framing_is_not_for_phones_that_want_a_mark`.
- **Cost.** Such a phone misses that cache. Other clients can still get the part.
