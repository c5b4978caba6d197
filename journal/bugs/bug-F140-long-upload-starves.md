# F140: A long upload starved behind newer ones

The core tester found it. Beside a queue of photos, six at a time, a video got no byte for 60 s, and the edge reset it.

**Cause.** The queue shared the link fairly, but only among streams that had been given room to write. Blocked writers were
woken by how much they had written in their whole life, so an old one lost to every newer one.

**Fix.** Writers now get room by the queue's own rule, which also mends [F181](bug-F181-short-messages-starve-the-rest.md) and
[F182](bug-F182-third-urgency-starves.md). Within a level, one that has written a turn's worth goes to the back of the newest wave.
A level that writes while less urgent writers wait owes them a third of what it takes, and the next room pays whichever has waited longest.

In the test, the long upload's share beside six others went from 0 to 16 to 19%.

**Cost.** In the simulator (100 phones for 60 s, two seeds) one of the six recorded links moved, by 2 ms in 445, and no other figure did. Each stream
takes 32 bytes more. On a link that is overloaded for over 3 s, a wave still stays open for up to 30 s, and a long message waits for it.

**Test.** `shares::a_long_transfer_keeps_its_turns_among_newer_ones`, in both directions.
