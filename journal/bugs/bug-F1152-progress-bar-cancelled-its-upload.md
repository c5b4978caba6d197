# F1152: Stopping a progress bar cancelled its upload

The outside test of the bindings' fixes found it. Python's `progress` says that leaving it cancels nothing.

**Cause.** It waited in `until_uploaded`, which like every other wait cancels its call before the head.

**Fix.** It waits in `watch_uploaded`, which only looks on. Swift's `progress` still cancels, as its manual has always said.

**Cost.** A Kotlin progress bar must change from `untilUploaded` to `watchUploaded`.

**Test.** test_sources.py, `test_stopping_a_progress_bar_cancels_nothing`.
