# F400: The steps for moving a shard left its `-wal` behind

The tester of the operator's fixes found it. After a clean stop of 0.2.0, or a kill, the latest keys were in that file, and 11 of 20 retries ran again.

**Cause.** The manual's new steps for F290 said to copy the file.

**Fix.** They name the `-wal` too. Nothing notices a copy that lacks it.

**Test.** None in the suites, as only words changed. The tester's script has no second charge when it copies both.
