# F3058: a renewal brought a revoked signing key back

The outside test of the operator's tools found it. After each renewal of a pool's certificate, a removed key's tokens passed for
up to 1 s.

**Cause.** A renewal installs the routes of the kept settings, and those hold the key set as it was at the last reload.

**Fix.** Each set carries the time at which its read began, and a ring takes none that was read before its own.

**Cost.** None.

**Test.** `crates/edge/tests/it/key_sets.rs`: `settings_that_were_read_before_a_key_was_revoked_do_not_bring_it_back`.
