# F3065: the last signing key could not be revoked

The outside test of the recorded issues showed it. With `{"keys": []}` in the file, the old key's tokens still passed.

**Cause.** A set with no usable key counted as damaged, so the last good set stayed.

**Fix.** A set that lists no key is taken, and admits nobody. One that lists only keys that the edge cannot use still counts as
damaged.

**Cost.** An issuer that serves an empty set by mistake locks its users out until it serves a good one.

**Test.** `crates/edge/tests/it/key_sets.rs`: `an_empty_set_admits_nobody`.

[F3363](bug-F3363-only-an-encryption-key.md) widened this to every well-formed set.
