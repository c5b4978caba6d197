# F411: An upgrade from 0.2.0 stalls if a fourth member is delayed

The tester of the cluster's fixes found it. At the primary's turn the election waited for that member, and payments got 503 for the 75 s that were watched. It is open.

**Cause.** Until a primary of this release has recorded the members, every node that is present counts, also one that is tagged `nosync`.

**Not tried.** Leaving such nodes out is one line. But 0.2.0 could let `*` confirm a commit, so one of them may hold the only second copy, and we had no time to prove otherwise.
The changelog's steps stop that member first.
