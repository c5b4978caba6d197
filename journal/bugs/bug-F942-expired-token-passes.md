# F942: a token passed for 60 s after it had expired

The test against other proxies' bug reports found it. A token that had expired 50 s before got a hit.

**Cause.** The library's default leeway applies to both `exp` and `nbf`.

**Fix.** `exp` is exact. `nbf` keeps 60 s, which the manual states, or a new token would fail whenever its issuer's clock is ahead.

**Test.** `admission::a_token_may_come_a_little_early_but_never_late`.

**Cost.** An app that renews its token late gets 401 a minute sooner.
