# F1420: an earlier attempt's decline settled a later charge

The outside test of F1188's fix found it. A stored 402 was freed, the retry charged and left no record, and `reconcile --final-status 402` settled it as declined.

**Cause.** `--final-status` assumed that only `refused_statuses` lets an attempt follow an error. An operator's freeing does too. F1188's check covered only records that free a key.

**Fix.** No record of any failure settles a key that was forwarded before. A success still does.

**Cost.** A doubt that follows a refusal, and was then declined, needs `resolve`.

**Test.** `freeing::only_a_success_settles_a_key_that_was_freed_before`, which failed first.
