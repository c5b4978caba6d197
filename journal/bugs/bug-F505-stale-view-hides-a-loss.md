# F505: An edge's old view of a shard hid that shard's loss

A second reading of format 2 found it before any release. It was not run on the real programs.

**Cause.** The ledger's identity came from each store's last view, however old. An edge that was cut off from a shard kept the former
identity after that shard's rollback. Once a spread had moved the slot, a lost key's retry could run at its new home.

**Fix.** A view counts only under the newest charter's version. Otherwise the charter's record of that store does.

**Test.** `layout::tests::a_view_from_before_the_newest_charter_does_not_hide_a_loss`, which failed before the fix.
