# F301: A colleague's key on another route barred a user's own

The tester of the payments' fixes found it. `/invoices` named its user by `org`, and `/rides` by `sub`. After Alice used a key at
the first, Bob got 403 for it at the second. The fix of F46 caused it.

**Cause.** The path was compared only where the namings had nothing in common.

**Fix.** It is compared for every row of another scope.

**Cost.** None.

**Test.** `scope_changes::a_key_that_a_colleague_used_on_another_route_is_free`.
