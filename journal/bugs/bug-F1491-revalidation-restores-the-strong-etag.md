# F1491: a 304 gave an unpacked copy the strong etag of its gzip

The outside test of unpacked responses found it. Behind nginx, an app that resumed with that tag joined packed bytes to unpacked ones.

**Cause.** [F1309's fix](bug-F1309-unasked-gzip-has-no-end-mark.md) had the edge unpack a gzip that the app had not asked for. That made a second representation, of which the backend knows nothing. A 304 need not name its coding, so the edge cannot tell which tags to weaken.

**Fix.** The edge unpacks nothing for a proxy, and that code is gone, with its decoder, which the memory budget did not count. The app gets the backend's bytes and validators, as it does with no proxy. A gzip with a length, which only the proxy has asked for, goes under the end mark, since the proxy would unpack it and drop the length.

**Tests.** `relayed_codings::a_gzip_that_the_phone_did_not_ask_for_keeps_its_bytes_and_validators`, which fails without the fix, and `such_a_gzip_gets_no_mark_at_its_end_if_it_is_cut`. They replace three tests of the unpacking.

**Cost.** If a backend compresses unasked, a proxy that would have unpacked that, such as Caddy or Varnish, no longer does. The app gets it with its `content-encoding`.
