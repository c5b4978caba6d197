# F1488 (open)

A gatherer that outlasts a restore is no longer used, and logs nothing. The outside test of F1166's fix found it.

**Cause.** Edges go straight to the primary afterwards. 0.4.0 does so too. No fix has been tried.

**Test.** known-bugs/cases/twice/gatherer_is_unused_after_a_restore.py.
