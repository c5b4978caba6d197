# F475: Two crashes in an upgrade stop a shard

Superseded by [one shape of shard](../one-shape-of-shard.md).

The last tester of the ledger's fixes found it in the fix of [F485](bug-F485-unheard-promotion-of-the-last-release.md). The upgraded primary died with a commit that it had not confirmed. A node of 0.2.0 won, and died before it had a follower.
Both returned, the third node streamed that commit in the election, and no primary was ever elected. **It is open, and no fix was tried.** F485's fix stays, since a stop is better than a loss.

**Cause.** Two nodes are then past the winner's fork, and the election cannot tell what was streamed during it from a confirmed commit.

**Test.** The case `operator/two-crashes-in-the-upgrade-stop-a-shard.py`.
