# F3363: the last signing key survived beside an encryption key

The outside test of the fixes found it. The set still listed a key with `use: enc`, as Keycloak's does.

**Cause.** The fix of F3065 took only an empty list for a revocation.

**Fix.** Every well-formed set is taken, whatever is left of it. Settings are still refused at loading if their file's only
signing keys cannot be used.

**Cost.** A set whose only key is damaged locks users out, where the old keys stayed before.

**Test.** `crates/edge/tests/it/key_sets.rs`: `the_last_signing_key_can_be_revoked_beside_keys_of_other_kinds`.
