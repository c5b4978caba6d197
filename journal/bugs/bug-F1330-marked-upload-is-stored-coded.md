# F1330: an upload that went past the edge was stored with the end mark in it

- **Found by** the outside test of phones, before any release had the mark.
- **How it showed.** nginx gave a photo to a storage server, by its path or as a backup. That stored the length prefixes too, and answered 200.
- **Cause.** The client took one answer from an edge as proof that its uploads on that connection would reach one. No question can prove that, since a proxy routes each request anew.
- **Fix.** Uploads have no end mark.
- **Test.** `relays::an_upload_that_a_proxy_sends_past_the_edge_has_only_its_own_bytes`.
- **Cost.** [F1200](bug-F1200-cut-upload-passes-for-whole.md) is open again, as in 0.4.0.
