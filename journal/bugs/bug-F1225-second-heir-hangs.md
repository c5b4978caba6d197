# F1225: After two take-overs, an edge that hung was not killed

The outside test of [F1056](bug-F1056-hung-heir.md)'s fix found it. The first edge signalled the second, which had exited, and a write was cut after 31 s.

**Cause.** An edge gave its pidfd to an earlier elder only once it came to read that one's tie.

**Fix.** It gives one to every elder as it starts. An elder kills the heir that last read the tie or, if that has exited, the oldest that lives. The next then has 15 s of its own.

**Cost.** Up to two file descriptors for each living heir.

**Test.** The command's `take_over::hangs::a_second_heir_that_hangs_before_the_first_has_gone_is_killed`.
