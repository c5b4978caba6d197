# A streamed write that stalled got 408, and ran twice

The outside test of the gateway found it. Chromium and OkHttp sent the write again, and the backend stored its lines twice.

**Cause.** 408 invites a repeat (RFC 9110 section 15.5.9), whatever the verdict says.

**Fix.** `upload_stalled` is a 504. A test holds every other refusal that may have run against the statuses that clients repeat.

**Cost.** Alerts on 5xx now count these stalls.

**Test.** `a_request_that_may_have_run_gets_no_status_that_invites_a_repeat`.
