# F1540: A middle edge that woke got a healthy elder deposed

The outside test of the operator's tools found it. After two take-overs (A, B, C), B was paused until C left it behind. Up to 40 s after B woke, A was told that it had hung, and cut its open write.

**Cause.** B and C both read A's tie. Each pulse went to one of them, and the one that missed 21 in a row deposed A.

**Fix.** An edge that has been left behind reads its elders' ties no more, unless all its heirs have gone. Two things follow.
It hears no confirmations from them, so its heir passes its removals on to them too. And its pulse becomes `Deposed`, so that a later heir reads past it as well.

It goes on pulsing to its elders. Otherwise A would kill it, with its payments, once C had died.

**Test.** In `take_over::hangs`: `a_middle_edge_that_was_left_behind_judges_its_elder_no_more`. `an_elder_is_heard_behind_an_edge_that_an_earlier_heir_left_behind` guards the later heir.

**Cost.** By reading, a fourth edge of 0.4.0 takes B's `Deposed` for a pulse. Then nobody reads A's tie until B has exited: A's writes wait, and A hears of the fourth's removals without confirming them.
