# F364: `larkwire request --handle` could not follow a redirect to another host

The third client tester found it. Each resume at the new URL exited with 4. Binding a handle to its host caused it, and no release has it.

**Cause.** The command never stored the response's handle.

**Fix.** After a redirect it replaces the file.

**Cost.** None.

**Test.** `request::the_stored_handle_follows_a_redirect_that_has_freed_its_key`.
