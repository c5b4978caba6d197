# R44: Many interleaved large heads are rejected

It is entry 44 of [the recorded bugs](../recorded-bugs.md), from [held-header-blocks](../held-header-blocks.md). Valid requests end as not processed. **It is open.**

**Cause.** Partial heads count against the window. Once they take three quarters of it, the edge rejects some, since otherwise none might complete.

**No fix was tried.** The requests can be sent again.

**Test.** `interleaved_heads_that_fill_the_window_are_all_served`, expected to fail.
