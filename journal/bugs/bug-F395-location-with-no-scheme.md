# F395: A handle did not follow a redirect to `//host/path`

The tester of the client's fixes found it. The resume at the new URL was refused for good, also after a `Location` with a raw space.

**Cause.** The host was taken only from a whole, valid URL.

**Fix.** Only the authority is parsed.

**Cost.** None.

**Test.** `request::the_stored_handle_follows_a_redirect_that_has_freed_its_key` has both forms.
