# F346: Users of two issuers with the same `sub` shared keys

The core tester found it. `/riders` and `/drivers` each had an issuer of their own. Driver 17 got 403 for a key that rider 17 had
used, and, if the routes ignored `authorization`, the rider's receipt for a status query. 0.2.0 has it too.

**Cause.** A user was a claim's value, which is unique only for one issuer (RFC 7519 section 4.1.2).

**Fix.** A record has a fingerprint of its token's `iss`, or of the signing key if there is none. Another issuer's user counts as
of another scope, so the record opens only to the secret or the token.

**The 403 is open.** Both users have one address, where earlier edges and operators look. And an issuer can change its name, so at
one path another issuer's user may be the same person, whose retry must not run.

**Cost.** 8 bytes in each record of a route with `user`. If that ignores `authorization`, a retry with no secret gets 403 after a
change of `iss`, or of the signing key if tokens have no `iss`.

**Test.** `scope_changes::another_issuers_user_of_the_same_name_gets_no_receipt`.
