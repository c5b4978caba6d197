# F332: A user with a large numeric ID got 403 for a question about an old payment

The tester of the latest payment fixes found it. Our fix of F300 caused it.

**Cause.** The row under the rounded ID counted as one of another route, which answers a question only to the secret.

**Fix.** It counts as the route's own, which it is. It still opens only to the secret or the token, since other users round alike.

**Cost.** None.

**Test.** `scope_changes::a_numeric_user_can_ask_about_a_payment_that_an_earlier_release_filed_rounded`.
