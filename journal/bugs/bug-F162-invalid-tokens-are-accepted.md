# F162: tokens that the RFCs rule out were accepted

The trust tester found it, with a key for encryption, a string for `nbf` and an unknown `crit`.

**Cause.** jsonwebtoken checks none of these.

**Fix.** A key is used only if its `use`, `key_ops` and `alg` allow it. A token is refused if it has `crit`, an `nbf` that is
no time, or an `iss` that is no string.

**Cost.** A key set with no key for signatures is now an error.

**Test.** `users::a_token_that_the_rfcs_rule_out_names_no_user`.
