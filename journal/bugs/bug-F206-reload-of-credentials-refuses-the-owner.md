# F206: a reload of `credential_headers` refused a payment's owner

The second operator tester found it.

**Cause.** The proof covered whichever headers the route's list named at the time.

**Fix.** It covers all headers but the ignored ones ([F47](bug-F47-another-tenant-gets-the-replay.md)), so the list no longer
changes it.

**Cost.** Changing `ignored_headers` still does: a retry with such a header and no secret then gets 403.

**Test.** `callers::a_reload_that_lists_a_credential_does_not_hide_a_caller`.
