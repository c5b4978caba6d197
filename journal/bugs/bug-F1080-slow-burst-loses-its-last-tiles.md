# F1080: On a slow link, a burst's last tiles fail over HTTP/3 (open)

The outside test of the phone found it. At 240 kbit/s, 18 of 60 tiles met their deadline, and over HTTP/2 all arrived.

**Cause.** Short messages go one after another, so no byte of the last moves, and its limit runs out.

**Tried, and undone.** A response that had waited for 10 s got its head and 32 bytes more out of turn, and 32 more every 20 s. The tiles arrived, but each had now begun.
So it could not be fetched again if its headers changed ([F1251](bug-F1251-waiting-tiles-failed-with-their-edge.md)), and its stall limit ran ([F1252](bug-F1252-waiting-tiles-met-their-stall-limit.md)).
It did nothing for uploads, limits under 20 s, or responses with no credit.

Letting a sibling's progress extend the limit was rejected: a request whose backend hangs would never end beside a download.

**Next.** A sign of life on the stream that gives the app no head, such as a frame of a reserved type.

**Tests.** Expected to fail: `changing_links::the_last_tiles_of_a_burst_that_outlasts_their_limits_arrive`, and the two after it.
