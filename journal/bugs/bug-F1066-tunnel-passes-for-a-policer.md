# F1066: After a tunnel on a lossy link, uploads crawled

The outside test that records requests under faults found it. At 7% loss, 500 kB took 11 s after a tunnel of 3 s, against 1.6 s, and the phone then
left QUIC.

**Cause.** The tunnel's losses were counted with the rest. With three earlier random ones they looked like a slow policer's, and the rate was cut by
90%.

**Fix.** An outage's losses are not counted. Leaving out those of every silence failed: on a path that drops all full packets, the edge then sent a
whole window every 1.4 s, and the phone never took TCP. So from the third outage in close succession they count again.

**Test.** `changing_links::an_upload_that_begins_in_a_tunnel_on_a_lossy_link_is_not_slowed_after_it`.

**Cost.** Such a path is sent up to two more windows.
