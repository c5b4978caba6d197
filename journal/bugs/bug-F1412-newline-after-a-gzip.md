# F1412: a newline after a gzip failed a whole response

- **Found by** the outside test of proxies.
- **How it showed.** Behind nginx, the read ran five times and ended as unknown.
- **Cause.** The decoder of F1309's fix took any byte after a member for the start of another.
- **Fix.** Text and zeros after a member are skipped. Any other byte starts a member, so a cut or damaged one still fails.
- **Test.** `relayed_codings::stray_text_after_a_gzip_is_dropped_but_no_member_is`.
- **Cost.** The app does not get that text.

[F1491](bug-F1491-revalidation-restores-the-strong-etag.md) removed the unpacking, and replaced its tests.
