# F501: On a shared host, an old row with another user barred nothing

A second reading of format 2 found it before any release, with a case on the real programs that failed before the fix.

**Cause.** A differing user made an old row a stranger's on any host. A new issuer with its own ID for the same person ran the key again. And two users
could hold one key, so that `reconcile` settled one's doubt with the other's receipt.

**Fix.** On a shared host only the host makes a stranger.

**Test.** `format1::tests::on_a_shared_host_any_users_row_bars_the_key_and_opens_to_its_secret`.
