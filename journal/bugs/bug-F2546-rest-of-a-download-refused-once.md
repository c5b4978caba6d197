# F2546: one 503 for the rest of a download ended it

The outside test of downloads found it, before any release had the feature. A valid 206 with less than was asked for ended it too.

**Cause.** Any response that was not the whole rest counted as another version. But a backend's restart is a likely reason for the cut, so the next request is likely to be refused.

**Fix.** A long download that has no source left asks again, with growing pauses, until its stall limit. That covers a backend's 5xx and an edge's own refusal. A part that ends early is followed by a request for the next, if it has brought anything new.

**Tests.** `a_download_waits_for_a_backend_that_is_down_but_not_for_a_file_that_is_gone` and `a_server_that_gives_less_than_it_is_asked_for_is_asked_again`. Both failed before.
