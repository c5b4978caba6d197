# F940: after one 404, a URL that was read in ranges was never cached again

The test against other proxies' bug reports found it. 0 of 300 ranges were hits.

**Cause.** After a response that cannot be stored, ranges go to the backend as they came, and no 206 could end that.

**Fix.** A shareable 206 whose whole length fits removes the mark, so the next miss fetches all.

**Test.** `cache_ranges::a_file_that_is_read_in_ranges_is_stored_though_it_once_was_missing`.

**Cost.** None.
