# F1411: an unpacked gzip kept its strong etag and its digest

- **Found by** the outside test of proxies.
- **How it showed.** The digest was false, and a resume with `if-range` joined packed bytes to plain ones.
- **Cause.** F1309's fix had its own list of the fields that describe coded bytes, shorter than that of replays.
- **Fix.** Both call `coding::forget_coded_bytes`, for trailers too. The response gets its tag back as a weak one, and loses `last-modified`, which `if-range` also takes.
- **Test.** `relayed_codings::an_unpacked_body_has_no_digest_or_strong_validator_of_the_packed_one`.
- **Cost.** Such a response cannot be revalidated by date, and its tag fails `if-match`. It is still unpacked under `no-transform`, since no proxy can undo a gzip under the mark (F1301).

[F1491](bug-F1491-revalidation-restores-the-strong-etag.md) removed the unpacking, and replaced its tests.
