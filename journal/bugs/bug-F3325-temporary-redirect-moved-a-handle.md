# F3325: a temporary redirect ruined the file of `request --handle`

The outside test of clients and connectors found it.

**Cause.** Any redirect moved the handle to its host, and the command stored that.

**Fix.** Only a 307 or 308 moves a response's handle, and the command stores it only after a 308.

**Cost.** After a 307 the command cannot follow with the same file.

**Test.** `a_handle_moves_neither_for_a_page_to_look_at_nor_while_another_attempt_may_run`.
