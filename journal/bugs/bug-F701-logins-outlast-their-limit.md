# F701: A ledger that is short of CPU spends it on logins that edges have given up

In [the drill](../drill.md), 400 edges took 40 s to reach a shard after a cut.

**Cause.** Each edge logs in at all three servers at once, gives each 5 s, and then starts again. If the 1,200 logins need more than that, they share the CPU, nearly all time out, and the next 1,200 follow.
With a shard's three nodes on one core and a cut of 15 s, no edge of 400 was back for 86 s, and all logged `no answer within 5s` (one run). The lab's wire makes it worse than a real cut, as it passes on every dial that was made meanwhile.

**Fix.** A login that the server has accepted outlives the search that began it, for up to 20 s, and the checks after it get 5 s of their own. That is the first of these options:

| Option | Drawback |
| --- | --- |
| Let a login that the server has accepted take longer | The checks and the first batch after it have the same limit and the same share of the CPU. A paused server also accepts, so a ledger with one name would fail over later |
| Pause longer after each timeout | An edge cannot tell a crowded server from a paused one, so every fleet would return later from every long outage |
| Pause by the fleet's size, as for [F700](../regions.md#400-edges) | An edge learns that size from a standby's answer, and here none comes. The primary could report it with each batch. That is the design to try |

**Test.** `fleets::a_server_that_is_slow_at_logins_lets_a_whole_fleet_in` admits two logins a second. Before the fix, eight edges got in, and 30 did not.

**Cost.** A ledger with one name, whose server is paused, finds its successor up to 20 s late, where that was 5 s. With several hosts in the URL it costs nothing.
