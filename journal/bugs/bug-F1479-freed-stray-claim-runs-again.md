# F1479: freeing a stray claim ran a paid handle again

The outside test of F1423's fix found it, with a slow ledger and a killed edge.

**Cause.** A claim under a second login is written before the look for the first, and a crash leaves it in doubt. Its freeing passed for proof that the handle is this user's.
The freeing's stamp then outlived the first login's result.

**Weighed.** To refuse the freeing if the handle has a note under another user fails once that note has expired, and an operator lacks the secret that leads to it. To look before the claim leaves the race of two logins.

**Fix.** Only a claim that this release abandoned has passed the look. The freeing of any other makes a handle younger only if no other user had its key. For an app's own key the edge checks that, since expiry keeps those addresses.
For a drawn key the operator's program checks, and notes the horizon: a handle that is older may have had a row that expired. Any other handle keeps its own time, and so grows too old before its first result expires.

**Test.** `ties::a_freed_stray_claim_does_not_revive_a_handle_that_paid_for_another_user`, which fails without the fix.

**Cost.** F1560. On a per-user host, a doubt of a dead edge or of 0.4.0 cannot run past its handle's retention if another user has its key, or if its key was drawn and it is freed after that retention or by 0.4.0's program.
