# Virtual time for the whole system

## The problem

None of the 500 async tests of the edge and the ledger had a paused clock. Tests of deadlines therefore shortened the limit, slept for
real, or allowed wide margins. The two slowest tests of the suite slept for 80 and 63 s and used 0.2 s of CPU between them, and no test could say
that a limit of 60 s ends at 60 s.

## Options

- **Tokio's paused clock, with seams.** The client's tests do this. For the whole system it needs a seam for backend connections, which use
  `TcpStream`'s ioctls, a store with no thread, workers on the test's runtime, and a change to every use of `std::time::Instant` and `SystemTime` in three
  crates. The tests would then run neither SQLite nor the sockets' code. We did not build it.
- **libfaketime** shifts or speeds a clock. It does not stop time while a thread works, so a busy machine still changes results. Not built.
- **Standing in for the C library** was chosen. The test program defines `clock_gettime`, `gettimeofday`, the sleeps, `epoll_wait` and `syscall` (for
  futexes). A timed wait records its deadline and waits for real. A timekeeper reads `/proc/self/task`, and when every other thread is asleep, it moves the clock
  to the first deadline and interrupts that thread. The product did not change by a line.

One reading of all threads is not enough, since one can wake another and sleep again between two files. So the timekeeper reads them twice, and
compares their counts of context switches. A thread that waits for a core or for the disk counts as awake, which is why load changes no result.

## What it costs

At a load average of 50 on 20 cores, 16 tests covered about 18 minutes in 61 s of summed wall time. A minute with an idle edge takes about 2 s, and a step of the clock
about a millisecond. The slowest tests hold SQLite's lock: the ledger polls for it every 500 µs, so 6 s of that took 13 s.

It needs 64-bit Linux with glibc. Time does not wait for other processes, so PostgreSQL cannot take part, and TCP's own timers stay real.

## What the first tests showed

- A request through link, edge and backend takes its round trip and its backend's time, within 15 ms, with or without a ledger. No timer is on that path.
- We expected the edge's limits to end on the millisecond. They end 51 to 59 ms later, since the edge takes a last look at its sockets in case it was paused. A retry
  polls for a running attempt at random pauses of up to 250 ms. Our first test of that allowed 120 ms, from one run, and failed about every other time.
- We expected a phone to keep trying a stalled ledger until its deadline. It does so for a shard. On a lone SQLite file it gives up sooner, truthfully, as not processed.
