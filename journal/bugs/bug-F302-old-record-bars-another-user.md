# F302: An old record bars the key of a user who has a claim equal to its user

The tester of the payments' fixes found it. User 1 had paid at 0.1.0, and user 42, with `"ver": 1`, got 403 for the same key.

**Cause.** The key is looked for under each claim of the token ([F46](bug-F46-reload-changes-the-scope.md)), and an old record does
not say which claim named its user.

**It is open, and no safe fix is known.** Had the route named its users by `ver` before the restart, the record would be this
user's own, and the request a retry with a fresh token. The ledger and the request are the same in both histories, so letting it
run is F46 again. A list of claims that never name a user would be a guess. The refusal ends when the record expires.
