# F3040: a loss was accepted with no import

**Found by** the outside test of the project's recorded limits.

**How it showed.** `identity --accept-loss` printed only an ID, and a paid key ran again.

**Cause.** Nothing recorded whether an import had followed the loss.

**Fix.** The charter lists the hosts that have been imported since the last loss. The command refuses while a known host is missing, or the list is empty, unless `--no-import` waives that. A move and a long stop need neither.

**Cost.** Scripts that accept a loss with no import need the flag.

**Test.** `a_loss_is_accepted_only_once_each_host_is_imported_or_waived` in `crates/cli/tests/it/import.rs`.
