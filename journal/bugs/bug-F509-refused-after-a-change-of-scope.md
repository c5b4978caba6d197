# F509: A payment was refused just after its host was made per user

`on_a_per_user_host_each_user_has_every_key` failed once in CI.

**Cause.** An edge that read the charter while the change was pending refused the host's payments until its next commit, though the command had ended.

**Fix.** It reads the charter again before it refuses for that reason. The test is unchanged.
