# F1331: upload progress counted the end mark's bytes

- **Found by** the outside test of phones, before any release had the mark.
- **How it showed.** Behind a proxy, 10,000 bytes in 1,000 writes counted as 14,004.
- **Cause.** Progress was counted after the coding.
- **Fix and cost.** Those of [F1330](bug-F1330-marked-upload-is-stored-coded.md): uploads have no mark.
- **Test.** `relays::an_upload_that_a_proxy_sends_past_the_edge_has_only_its_own_bytes`.
