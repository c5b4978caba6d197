# F3051: the manual's restore failed over a damaged ledger

**Found by** the outside test of the operator's tools.

**How it showed.** With a file that was cut short, `.restore` failed, and the page gave no other way.

**Cause.** `.restore` has to open the file that it replaces.

**Fix.** The command first runs `quick_check`, and moves a damaged file aside with its log.

**Cost.** The check reads the whole file once.

**Test.** `a_lost_or_damaged_file_replaces_no_backup_and_is_restored` in `crates/ledger/tests/it/manual.rs`.
