# F3066: a token for another app passed by default

The outside test of the recorded issues showed it, with a provider that signs for many apps with one key set.

**Cause.** The edge looked at `aud` only if the route set `audience`. It also took a key set over plain HTTP from anywhere.

**Fix.** A `user` must have `audience` or `any_audience = true`, and an `http` key set must be on loopback. See
[other-ways](../other-ways.md).

**Cost.** Settings that have neither are refused, with a message that says what to write.

**Test.** `crates/edge/tests/it/key_sets.rs`: `settings_that_would_admit_strangers_are_refused`.
