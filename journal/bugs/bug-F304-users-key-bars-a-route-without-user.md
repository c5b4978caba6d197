# F304: A user's key is refused at routes without `user`

The tester of the payments' fixes found it. The fix of [F46](bug-F46-reload-changes-the-scope.md) caused it.

**Cause.** A user's payment has a copy at the key's address without a user, which is the only one that such a route has.

**It is open.** Two ways were worked through and not built, since each trades this refusal for a second charge in a mixed fleet.

- With the copy at an address of its own, an earlier edge whose route has no `user` would not see it, and would run the retry.
- With the second payment at a spare address, such an edge would run that one's retry once the copy, which is older, had expired.

Either is safe once no edge of 0.2.0 can join, which a ledger cannot yet enforce.
