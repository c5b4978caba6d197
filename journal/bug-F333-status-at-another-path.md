# F333: After a change of `user`, a question at another path said `absent`

The tester of the latest payment fixes found it. Our fix of F300 brought it back.

**Cause.** Across scopes a question had to have the payment's path, although within one it need not.

**Fix.** With the handle's secret, any path finds the payment. Without it the two cannot be told from F300, where the answer must
be `absent`.

**Cost.** None.

**Test.** `scope_changes::a_question_with_the_secret_finds_its_payment_from_any_path`.
