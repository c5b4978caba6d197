# F1486: The owner's first command ended handles that were made after a restore

The outside test of F1166's fix found it, and that fix caused it.

**Cause.** Edges with a login of their own had no right to the two new tables. So the copy was noted only when its owner connected, and all that edges had given out until then counted as the original's.

**Fix.** The tables are made with grants for each role that may update `larkwire.runs`. A dump keeps those.

**What is left.** A login that is granted the other tables later, one by one, needs these two as well.

**Test.** `dumps::the_owners_first_command_ends_no_handle_that_another_login_gave_out_after_a_move`.

**Cost.** None.
