# F1311: one batch of datagrams took a worker past its memory budget

CI found it: `uploads_that_nobody_reads_stay_within_the_budget` failed once over HTTP/3, at 1,049 bytes over 8 MiB. It looks every 5 ms, and a breach lasts for less than a turn.

**Cause.** A worker looked for a breach after each batch of datagrams, and kept a twentieth of its budget for that. A batch could be 2 MiB, and an unread byte counts twice.
So a worker's budget under 80 MiB could be passed. A watcher that never sleeps saw 2.5 MB of 2 MiB.

**Wrong guess.** That pauses of the worker would make it worse. They made it shed the uploads.

**Fix.** A batch is held to what that twentieth can take, and the rest stays with the kernel. Packets from other workers count in it.
The least batch is 64 KiB, so under 2.5 MiB all levels are a little lower. `Stats` read the fixed part twice, which could add a closed connection's 48 KiB. It reads once.

**Not covered.** Bytes that cost more than twice their size, such as those that open streams, and an elder's parcels in a take-over, 64 KiB for each feed.

**Cost.** More system calls in a flood, for a worker with under 80 MiB. Not measured.

**Test.** `uploads_that_arrive_together_pass_the_budget_at_no_moment`, which failed in 5 of 5 runs first. In 30 runs since, the peak was 92% over HTTP/3 and 93% over HTTP/2.
