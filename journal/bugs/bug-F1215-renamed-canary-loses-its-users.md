# F1215: a renamed canary lost its users until its next probe ended

The outside test of pools found it, before any release had it. With a health path that took 1 s, 12 of 50 payments went to the stable pool.

**Cause.** The fix of F1043 marked every backend of a new pool as unproven, even one that had just inherited its health.

**Fix.** A backend of a new pool keeps the verdict that it has under the same health check in another pool.

**Test.** `standing::a_renamed_canary_keeps_its_users`.

**Cost.** None is known.
