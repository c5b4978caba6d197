# R37: An unmarked read waits behind unread responses

It is entry 37 of [the recorded bugs](../recorded-bugs.md), from [stalled-transfers](../stalled-transfers.md). Behind about 1,000 unread responses with no priority, a read with none waits up to its deadline. **It is fixed for a flood.**

**Cause.** Until its response comes, it looks like the next download.

[H22](bug-H22-downloads-take-the-kept-streams.md) fixed it for payments and marked requests, and says why the rest has no fix.

**Fix.** What tells them apart is when they ask. Forty more streams are kept for unmarked reads, and only the first four that are refused after a pause of 15 ms may take them.
An app that starts its thousand downloads one at a time, and reads none, still takes those too.

**Test.** `order::unmarked_reads_pass_a_flood_of_unread_responses_whose_paths_are_not_alike`.
