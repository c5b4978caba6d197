# F506: an expired key with no user could run again on a host that the migration made per user

A second reading of format 2 found it before any release, with a case on the real programs.

**Cause.** An expired row left only its address. One with no user barred every user, unless another address of its text suggested that it was 0.3.0's
copy of a user's row. That was a guess. The same key at a second host made it wrong, and the key ran again.

**Fix.** The record knows whether it has a user, so expiry keeps that: a user's row leaves its address with the last bit flipped. An unflipped
address with no user always bars. It takes no more room. PostgreSQL reads the bit from the record's end, where a user's fingerprint looks like
"no user" once in 7 × 10^10 rows. That errs towards a refusal.

**Not taken.**
- Only to have the operator state that every payment had a user. That was the first answer, and it was a note and no fix.
- To bar on every address with no user. 0.3.0 copied each key there, so every old short key would be barred for all users.
- To leave no address for a copy. The copies under a user's aliases would go too, and those still bar a retry under a changed claim.

**Test.** `an_expired_payment_with_no_user_bars_every_user_and_a_copy_does_not`, on both stores. Before the fix, the claim was granted.
