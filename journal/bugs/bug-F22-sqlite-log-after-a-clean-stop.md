# F22: A clean stop left SQLite's log, which corrupted a restored backup

The operator tester found it. After SIGTERM, a backup was copied over the file. SQLite played the old log over it, and
`identity --change` succeeded on the damaged result.

**Cause.** The edge never closed its connection, and the manual had no steps for a restore.

**Fix.** A drain ends with `Ledger::close`, which empties the log and closes the file. A killed edge still leaves a log, so
the manual now restores through SQLite, and `identity --change` checks the file's integrity first. That check finds damage,
but cannot promise to find every stale log.

**Cost.** `identity --change` reads the whole SQLite file. Not measured.

**Test.** `edge::a_clean_stop_leaves_the_ledger_whole_in_its_one_file` in the command's suite. `manual` in the ledger's
suite, written after the fix, runs the manual's own commands with an edge up and with none, and tries a stale log.
