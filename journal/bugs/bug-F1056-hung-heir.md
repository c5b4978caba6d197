# F1056: A new edge that hung made the old one drop its answers to writes

The outside test of take-overs found it. The backend answered after 2 s, and the connection was closed unanswered at 30 s.

**Cause.** A write waits until the heir's cache confirms its removal, and nothing judged an heir's silence.

**Fix.** An heir answers each pulse, and gives its elder a pidfd. After 15 s of silence the elder kills it, and takes charge as after any death. A process ID could have been reused, and an heir that was only left behind could wake and serve purged bodies.

**Cost.** The killed edge's running payments fall into doubt.

**Test.** The command's `take_over::open_work::an_heir_that_hangs_is_killed`.

**Limit.** It needs Linux 5.3, and an heir later than 0.4.0 in the elder's process namespace. An heir of 0.4.0 sends no pulse, so its silence shows nothing. That is F1576, which `twice/hung_heir_of_0_4_0_is_not_killed.py` shows.
