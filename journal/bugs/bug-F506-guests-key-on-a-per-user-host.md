# F506: `migrate --per-user` was allowed for a host that had taken payments with no user

A second reading of format 2 found it before any release, with a case on the real programs.

**Cause.** An expired row leaves only its address. One with no user bars every user, unless another address of its text suggests that it was 0.3.0's
copy of a user's row. The same key at a second host suggested that wrongly, and the key ran again.

**What changed.** Only the operator's statement: the flag now says that *every* payment at the host had that `user`. Any other host is declared
with `ledger scope`, where each old key stays barred. An operator who states this falsely can still meet the fault.

**Not built.** Expiry could leave no address for a copy, and an address with no user would then always bar. Expiry runs in SQL, which cannot read that flag
of a record. Barring on every such address would bar every old short key for all users, since 0.3.0 copied each.
