# F487: A redirect left its body in front of the next request

A second reader found it, and no release has this form of it. On a `backend_reads_body_first` route, the request after a 302 got a 400 that was meant for the leftover body.

**Cause.** Any success skipped the probe. A 302 or 303 counts as one, but often comes from a login check that reads nothing. A GET with a body skipped it too.

**Fix.** Only a 2xx to a write skips the probe, since only that says that a handler has acted.

**Rejected.** Probing always would double the backend's requests, which the setting is there to save. So the manual says that nothing in front of the handlers may answer 2xx without reading.

**Test.** `reuse::a_redirect_or_a_read_that_skips_its_body_spoils_no_request_where_handlers_read_first`. It failed without the fix.
