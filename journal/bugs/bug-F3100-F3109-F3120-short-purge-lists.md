# F3100, F3109, F3120: a purge list that had lost lines was believed

The outside test of the cache found the first two. A list that was trimmed to nothing hid a purge from a paused edge, and one that was empty for a moment ran every old purge again. The reading of the project's records found the third: `#VALUE!` passed for a comment.

**Cause.** Each reading replaced what was known, and one with no line was no news.

**Fix.** A reading that lacks the last applied line, or part of it, changes nothing and does not count as a reading. If that lasts 1.9 s, which is within one wait for the list, the whole cache is purged once. An empty list then raises the alert. A spreadsheet's error is a bad line.

**Tests.** `purge_list::a_list_that_stays_empty_raises_the_alert_and_empties_the_cache_once`, `a_list_that_is_short_for_one_reading_repeats_no_purge`, and the parser's property test.

**Cost.** Taking the last line out empties every cache. An edge that has never seen a line cannot tell that one came and went.
