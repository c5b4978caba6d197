# F1166: Each live copy of a ledger can run a key

It is what readings left of the outside tests' finds. **It is open.**

**Cause.** A copy has all that its original had, and the two never meet.

**Fix.** None can exist without an arbiter that both reach. A copy whose original runs on holds the same bytes, and gets the same requests, as one whose original has been stopped. The second is a sound move or failover, and must run a new key. So the first runs it too, as does its original.
A request tells them apart only if it names a commit from after the copy. An undated key names none, nor does a handle from before the copy, nor on PostgreSQL the stamp of a phone up to 0.4.0.

SQLite voids earlier handles at any sign of a copy. On PostgreSQL a base backup shows no sign that a promoted standby lacks. A dump has new table OIDs, so that part could be closed, at the price of voiding unused handles at each sound move. That was not built.

**Test.** `witnesses::an_undated_key_runs_once_among_live_copies_on_two_machines`, expected to fail.

**Cost.** None.
