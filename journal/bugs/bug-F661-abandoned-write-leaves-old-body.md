# F661: a write whose client had left could leave the old body in the cache

Its author found it by reading, before any release.

**Cause.** The URL's response was removed as the client left. The write went on, and a read before the backend had acted stored the old body again, for its whole lifetime.

**Fix.** The call that outlasts the client removes it too, when the backend answers. A payment does so when its client resumes it.

**Test.** The last step of `cache::a_write_that_may_have_run_removes_its_targets_response`, which never ended before the fix.
