# F934: under `backend_reads_body_first`, an unread body reached the next caller's request

The journal suspected it, and an outside test showed it. 10 of 10 other callers got a 400 that quoted the first one's body.

**Cause.** The setting saved the probe after a 2xx, but a check in front of a handler can give a 2xx too.

**Fix.** The setting has no say in whether a connection is kept.

**Test.** `reuse::a_redirect_or_a_read_that_skips_its_body_spoils_no_request_where_handlers_read_first`.

**Cost.** Such routes send an `OPTIONS /` after each body, as all others do.
