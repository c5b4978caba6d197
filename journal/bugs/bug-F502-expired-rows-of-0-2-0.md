# F502: An expired row of 0.2.0 stopped barring its key on a per-user host

A second reading of format 2 found it before any release, with a case on the real programs that failed before the fix.

**Cause.** With the operator's word, an expired row barred only the address that today's user would have had. 0.2.0 rounded numeric IDs, and put a
redirect's note under a hash of the request, so those addresses were missed.

**Fix.** Where 0.1.0 or 0.2.0 may have run, the word narrows nothing. The cost is that a short key from before the migration stays used for all of that
host's users, until an operator has it forgotten. Working out each such address was the other way, and would have brought back a search.

**Test.** `format1::tests::where_an_earlier_release_ran_any_expired_row_bars_its_text`.
