# F755: Python's `write_all` cut a non-blocking file short, and got 200

A tester found it before any release.

**Cause.** Such a file's `read` gives `None` when it has nothing yet, which was taken for its end.

**Fix** (4a329090). It raises `BlockingIOError`, and says to pass an async iterable.

**Test.** `test_a_file_that_has_nothing_yet_is_not_taken_to_have_ended`, which failed before the fix.
