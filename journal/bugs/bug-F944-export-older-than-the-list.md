# F944: An export from before the list freed a payment that ran

The outside test of operators' tools found it. The export was made while the payment was at its backend.

**Cause.** The export's time was compared with the attempt's start, and piped records with nothing.

**Fix.** Both must be files, and the records the newer ([design](../only-a-record-frees.md)).

**Test.** `freeing::only_a_file_that_is_newer_than_the_list_frees_a_key`.

**Cost.** A pipe frees nothing.
