# F435: The manual let edges stay up through a restore

The operator tester restarted an edge while PostgreSQL was lost, and then restored a backup as printed. The edge connected before `identity --change` could run, and charged 20 of 20 retries again.

**Cause.** The advice, which 0.2.0 did not give, assumed that a running edge misses its own last commit. One that has committed nothing since the backup misses none.

**Fix.** The manual has 0.2.0's rule again: no edge connects until the identity is changed. No program can do better, since that edge sees just what it would after an ordinary outage.
The SQLite restore also sets the umask now. Onto a missing file it had made a ledger that anyone could read.

**Cost.** Edges have to be stopped or shut out for a restore.

**Test.** `manual` runs the printed commands with no edge up, and with one that notices. Nothing tests the sentence itself.
