# R37: An unmarked read waits behind unread responses

It is entry 37 of [the recorded bugs](../recorded-bugs.md), from [stalled-transfers](../stalled-transfers.md). Behind about 1,000 unread responses with no priority, a read with none waits up to its deadline. **It is open.**

**Cause.** Until its response comes, it looks like the next download.

[H22](bug-H22-downloads-take-the-kept-streams.md) fixed it for payments and marked requests, and says why the rest has no fix.

**Test.** The case `leads/unmarked_read_waits_behind_unread_responses.py`, expected to fail.
