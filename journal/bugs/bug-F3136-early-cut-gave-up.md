# F3136: one 503 ended a long download that was cut early

The outside test of the client library found it.

**Cause.** Whether to wait went by how much the app had read.

**Fix.** It goes by the response's length.

**Cost.** None.

**Test.** `a_long_download_that_is_cut_early_waits_for_its_backend_too`.
