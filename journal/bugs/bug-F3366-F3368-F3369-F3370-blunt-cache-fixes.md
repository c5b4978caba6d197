# F3366, F3368, F3369, F3370: three of the cache's fixes were too blunt

The outside test of the cache's fixes found them. All but F3369 came from those fixes.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F3366 | 10,000 answers of 202 on an uncached API took 17 of 600 unwritten tiles out of the cache | Every late write under a cached prefix went into shared buckets | Only a cached route's writes count. The latest 131,072 or more are known one by one, and a take-over no longer renews the hour |
| F3368 | A trailing `#URGENT!` cancelled its line's purge | Any loud word passed for a spreadsheet's error | Only a line's number can be one |
| F3369 | `#NV` passed for a comment | The errors were a list of English forms | A number's place that holds `#` and capitals, before a prefix, is a bad line |
| F3370 | With `build=2026.10.20` ignored, no tile was stored | Each run of a value was sought apart, and a date has them all | The runs must follow each other, parted by their own signs or an escape |

**Tests.** The unit test in `unsettled.rs`, the purge list's property test, and `cache_terms::a_token_is_found_in_a_body_that_is_escaped_or_compressed`.

**Cost.** Up to 20 MB more under a flood of late writes. `#TODO /tiles` raises the list's alert.
