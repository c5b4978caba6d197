# F930: a ranged GET on a cached route ran twice

The outside test of the edge found it. A download link that works once gave its only client 410.

**Cause.** A miss asks for the whole response. If that could not be stored, the edge dropped it and asked again with the range.

**Fix.** The range is cut from that response as it comes. One with no length is passed on whole.

**Test.** `cache_ranges::a_range_is_cut_from_the_one_answer_that_cannot_be_stored` and `cache_ranges::a_range_of_a_body_that_breaks_off_fails`.

**Cost.** For the first range of such a URL, the edge reads all that lies before it, which F1130 limited to 16 MiB. Later ranges go to the backend as they came.
