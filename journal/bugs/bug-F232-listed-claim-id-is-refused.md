# F232: `resolve --claim` refused the ID that `list` printed

The ledger's fix tester found it. For 8 of 20 keys sent in quotes, `resolve` said that the listed claim had ended. The fix to
F150, which added `--claim`, caused it.

**Cause.** Such a claim has two rows with a token each. Its ID was the first row's token, and `list` and `resolve` find the rows in
different orders.

**Fix.** The ID is the least of the tokens. Matching any token would have left `list` and `show` printing different IDs.

**Cost.** None known.

**Test.** `doubts::a_key_in_quotes_is_resolved_by_the_id_that_was_listed`.
