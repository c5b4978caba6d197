# F363: Closing another server's 202 lost a short upload

The third client tester found it. Node had been sent the body, and dropped it at the reset. Plain OkHttp loses it too.

**Cause.** Only an edge read on after a response was dropped (F326).

**Fix.** With `AfterUpload` the client does so for other servers, for 30 s and 256 KiB. A 200 is still reset at once, for the reason in [F212](bug-F212-early-answer.md).

**Cost.** Such a stream stays open for up to 30 s after it is closed.

**Test.** `after_upload::a_dropped_202_leaves_a_server_with_no_ledger_time_to_read_with_or_without_a_key`.
