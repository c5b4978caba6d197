# F3144: `outbox send` exited with 3 after it had deleted an unknown entry

The outside test of leads from the design found it.

**Cause.** A later failure replaced the code that had been gathered.

**Fix.** The code for an entry that is gone comes first.

**Cost.** None.

**Test.** `a_restored_outbox_pays_nothing_and_says_so_although_a_later_entry_stays`.
