# F1309: a cut response passed for whole if its backend compressed it unasked

- **Found by** the outside test of proxies.
- **How it showed.** Behind HAProxy 2.6, or nginx with HTTP/1.0, half of a chunked gzip came as a clean 200 to an app that had not asked for gzip.
- **Cause.** [F1301's fix](bug-F1301-gzip-that-the-app-never-asked-for.md) left such a response unmarked, so that a proxy could undo the gzip.
- **Fix.** Every response with no length is marked. The edge itself undoes a gzip that the phone does not accept, and any other coding goes under the mark.
- **Tests.** `relayed_codings::a_gzip_that_the_phone_did_not_ask_for_is_undone_and_marked` and `any_other_coding_that_it_did_not_ask_for_goes_under_the_mark`.
- **Cost.** Such a body crosses the link unpacked, and takes a decoder at the edge. An app that wants it packed must ask for gzip. If the proxy has asked for gzip itself, the same goes for a response with a length, which it then cannot cache.

[F1491](bug-F1491-revalidation-restores-the-strong-etag.md) removed the unpacking, and replaced its tests.
