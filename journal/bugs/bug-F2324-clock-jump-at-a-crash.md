# F2324: A clock that jumped at a lone server's crash stopped undated keys

**Cause.** An unclean end and a gap of over an hour are the signs of a restored backup, and only the server's clock measured that gap.

**Fix.** An edge that connects again names its last confirmed batch, if it sent that within the hour by both of its own clocks. A store that has the batch cannot be an hour old. So the rule is the same, and has a second clock.

**Test.** `signs::a_running_edge_sees_through_a_clock_that_jumps_at_a_crash_unless_its_commits_are_gone`.

**Cost.** If the first client to arrive is a command or a new edge, it has no such batch, and undated keys wait as before.
