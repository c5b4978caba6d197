# F1046: a canary whose last backend was ejected never returned

The outside test of backends found it.

**Cause.** Only trials ended an ejection, and a canary with no healthy backend got no requests.

**Fix.** An ejection is a comparison with peers, so it ends when none is in.

**Test.** `outlier::tests::an_ejection_ends_when_no_peer_is_in`.

**Cost.** A last backend that passes its probe gets its share, even if it still fails requests.
