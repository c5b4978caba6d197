# F354: Closing another server's 202 cut an upload that had a key

The third client tester found it. Node got 0 of 1,000,000 bytes.

**Cause.** The wait of [F212](bug-F212-early-answer.md) skipped every request with a key, since an edge reads those whole. Other servers do not.

**Fix.** It is skipped only if the handle has a ledger's stamp.

**Cost.** Over HTTP/2, such a write of over 1 KiB takes a ping's round trip longer. A server that replays an answer, and neither reads nor resets the upload, makes the call end as unknown.

**Test.** `after_upload::an_upload_with_a_key_is_waited_for_at_a_server_with_no_ledger`.
