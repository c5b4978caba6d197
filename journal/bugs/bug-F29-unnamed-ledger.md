# F29: `list` and `show` did not name the ledger that they read

The leads tester found it. With no `--ledger`, they read a file left by a first trial, and said that no payment was in
doubt.

**Cause.** No output held the ledger's location.

**Fix.** `list`, `show`, `resolve` and `reconcile` name it: a file's whole path, or a URL's servers and database.

The second operator tester saw a kindred fault: a `--ledger` before the subcommand was dropped if another followed it. The
argument parser does that to global flags, so each level now has its own flag, and the values are joined.

**Cost.** One more line on standard error, or one more field in JSON.

**Test.** `doubts::list_and_show_name_the_ledger_that_they_read` and `stores_on_both_sides_of_the_subcommand_all_count`.
