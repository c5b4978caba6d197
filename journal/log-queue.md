# A log that takes nothing

**Problem.** Each thread wrote its own lines to standard error. On a full disk the logger reported its failure with
`eprintln!`, which panics, so the line that SIGHUP or SIGTERM logs ended the edge with its payments in flight. On an unread
pipe, 600 lines about payments in doubt filled 64 KiB and froze every worker.

We listed every way in which output can stop a process: an error (`ENOSPC`, `EPIPE`), a block, `SIGXFSZ` at a limit on file
size, the panic hook's own write, the line that says where a server listens, and the wait at exit.

| Option | Why not |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag is shared with every process on that pipe or terminal, and does nothing for a stalled disk |
| `tracing-appender`'s lossy queue | It counts lines, not bytes. It does not count failed writes, and an access log would crowd out the keys in doubt |
| A queue of 4 MiB and a thread | Chosen. Routine lines may fill half |

The cost is that SIGKILL loses the lines of the last instant. The ledger, not the log, is the record of doubt. An exit waits
for the queue as long as it moves, and 2 s if it does not.
