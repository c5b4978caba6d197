# F1080: On a slow link, a burst's last tiles failed over HTTP/3

The outside test of the phone found it. At 240 kbit/s, 18 of 60 tiles met their deadline, and over HTTP/2 all arrived.

**Cause.** Short messages go one after another, so no byte of the last moved, and its limit ran out.

**Fix.** A response that has waited for a whole round of 10 s gets its head and 32 bytes more out of turn, and 32 more every other round. It may enter a full send buffer for that.
Letting a sibling's progress extend the limit was rejected: a request whose backend hangs would never end beside a download.

**Test.** `changing_links::the_last_tiles_of_a_burst_that_outlasts_their_limits_arrive`.

**Cost.** One frame's header for each waiting response in 20 s.

**Limits.** It does not help a limit under 20 s, a response with no credit, or a burst of uploads, whose early heads would take the edge's memory.
