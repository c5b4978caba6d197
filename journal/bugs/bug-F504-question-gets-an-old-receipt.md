# F504: A status query got another route's old receipt

A second reading of format 2 found it before any release, with a case on the real programs that failed before the fix.

**Cause.** F300 again: a token opened an old row of another scope, and a question has no request to compare.

**Fix.** Such a row answers a question only to the handle's secret.

**Test.** `format1::tests::a_question_opens_another_scopes_row_only_with_the_secret`.
