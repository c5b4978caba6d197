# F500: A drawn key ran again after the migration

A second reading of format 2 found it before any release, with a case on the real programs that failed before the fix.

**Cause.** Old rows were not read for a key that its client said it had just drawn. But an app's prepared send can wait out a 503 while another
process pays from the stored handle at an old edge. After the migration the send ran.

**Fix.** Only a stamp from after the migration excuses the read. That costs a second read until phones have new stamps.

**Test.** `migration::an_edge_waits_for_the_migration_and_then_answers_from_the_old_rows`.
