# F947: A sidecar's 502 became the result of a payment that ran

The outside test of double charges found it. An app behind nginx charged and died. Every retry got the 502, and `resolve` called the key settled.

**Cause.** Every status that no route listed was a result, and no result could change.

**Fix.** An unlisted 502 or 504 leaves a doubt. `resolve` can free or replace any other stored error.

**Test.** `payments::by_default_no_status_frees_the_key` and `operator::a_stored_error_is_freed_or_replaced_once`.

**Cost.** More doubts to settle. Results that can change caused F1138 and F1139.

**A slip.** The rule for 502 and 504 was missing from the code until 967831c6, though this file and the changelog described it. The case passed without it.
