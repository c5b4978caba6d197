# F3401: a loss was accepted with no import for a host that is newer than the backup

**Found by** the outside test of the restores' fixes.

**How it showed.** The ledger had refused that host's retry since the restore. `--accept-loss` still exited with 0, and the key ran again.

**Cause.** The command knew only the hosts that the backup held.

**Fix.** A payment that a loss refuses notes its host, and the command asks for that host's import. The note is under a name of its own, so the host can still be declared per user.

**What remains.** A newer host that is sent no payment between the restore and the acceptance leaves no trace, so only the operator can name it. To refuse every unknown host after the acceptance would close that, and would also stop each host that is added later.

**Cost.** One write for each host, shard and edge after a loss. The refusal's count of hosts is now an upper bound.

**Test.** `a_host_that_the_backup_lacks_needs_an_import_once_it_has_been_refused` in `crates/cli/tests/it/import.rs`.
