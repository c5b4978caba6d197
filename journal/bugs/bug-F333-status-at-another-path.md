# F333: After a change of `user`, a question at another path said `absent`

The tester of the latest payment fixes found it. Our fix of F300 brought it back.

**Cause.** Across scopes a question had to have the payment's path, although within one it need not.

**Fix.** A path sets no row aside for a question ([the rules](../scopes.md)). With the handle's secret it finds the payment. Without it
the answer is 403 `taken`, which is true both here and in F300, where the key had run at another route.

The first fix served only the secret, and held that F300 needs `absent`. It needs only that the other route's response is not given.

**Cost.** Such a question gets 403 where nothing has run at its route. The payment itself still runs there.

**Test.** `scope_table`. F300's test now expects `taken`, and also that the payment then runs.
