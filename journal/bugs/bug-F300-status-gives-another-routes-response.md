# F300: A status query got another route's response

The tester of the payments' fixes found it. One key had run at a route without `user`. Asked about at a route with one, it was
`replayed`, though it had never run there.

**Cause.** A row of another scope counts only if it has the attempt's endpoint, but that was part of the request's digest, which a
question lacks.

**Fix.** The path goes with the key, so questions have it too. A row of an earlier release names no path, so across scopes it
answers a question only to the handle's secret.

**Cost.** A question without the secret gets 403 for such an old row.

**Test.** `scope_changes::a_question_is_not_answered_from_another_routes_payment`.
