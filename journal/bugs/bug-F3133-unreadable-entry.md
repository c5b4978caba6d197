# F3133: an entry whose file gave an I/O error could be neither listed nor removed

The outside test of the client library found it.

**Cause.** `pending` and `remove` read the entry, and passed its error on.

**Fix.** Both take it for an entry that may have run. `send` still stops at it and names its file, since the error may pass.

**Cost.** None.

**Test.** `an_entry_whose_file_gives_an_error_stays_until_it_is_removed`.
