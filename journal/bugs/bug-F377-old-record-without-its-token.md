# F377: An old record that has no trace of its token opens to no identical retry

The fix of [F230](bug-F230-another-users-receipt.md) left it. **It is open, and no fix is safe.**

The record was locked by a header that all users may share, such as the app's `x-api-key`, and its address is a hash of the user's ID with no claim's name.
Let Ann pay under 0.2.0 with the claim `sub` = 7. In a second history Bob pays with `account` = 7, and the upgrade changes the claim to `sub`. Both records are the same,
and so is Ann's request afterwards. To open it in the first gives her Bob's receipt in the second, and her own payment never runs. The edge does not know what an earlier
release's routes said. So it answers 403, which is true of both, until the record expires.
