# F287: the upgrade gave `/payments.json` a `user`, and a retry ran again

The second operator tester found it. The retry had a fresh token and no secret. The fix of F170 caused it, and no release has it.

**Cause.** The path moved into its user's scope, and 0.2.0's record with no user counted only for a caller who could open it.

**Fix.** That of [F46](bug-F46-reload-changes-the-scope.md): a row that may be the caller's bars the key.

**Cost.** As there.

**Test.** `scope_changes::a_payment_that_0_2_0_ran_is_found_under_another_scope`. The script passes.
