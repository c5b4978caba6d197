# F980: A handle ran at each copy of a SQLite ledger

The outside test of double payments found it. 0.3.0 had refused it.

**Cause.** Both copies had the run that gave the stamp out.

**Fix.** The file records its birth time, and its machine's ID and boot. Another birth, or another machine in another boot, ends the stamps of all earlier runs. Unlike the fix to [F204](bug-F204-copied-ledger.md), it changes no identity and stops no new payment, so a wrong sign costs little.

**Cost.** A move to another disk ends the handles that had not run. A copy of the blocks with the same machine ID is not noticed, nor one of a file that only 0.4.0 has opened.

**Test.** `copies::a_copied_file_refuses_earlier_stamps_and_nothing_else`. Machine IDs were tried only in a unit test.
