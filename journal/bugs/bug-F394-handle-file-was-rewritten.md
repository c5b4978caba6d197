# F394: `larkwire request --handle` withheld a 303 if it could not rewrite its file

The tester of the client's fixes found it. The fix of F364 caused it.

**Cause.** The handle was stored after every redirect.

**Fix.** It is stored only after one that has freed the key, and not if the file already has it.

**Cost.** None.

**Test.** `request::the_stored_handle_follows_a_redirect_that_has_freed_its_key` compares the file's inode.
