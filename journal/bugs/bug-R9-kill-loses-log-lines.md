# R9: A kill loses the last log lines

It is entry 9 of [the recorded bugs](../recorded-bugs.md), from [log-queue](../log-queue.md). Lines that name a payment in doubt can be among them. **It is open.**

**Cause.** Lines wait in a queue, so that a log that is full or unread never holds the edge up.

**No fix was tried.** Waiting for the log would bring that hang back. The ledger has every doubt.

**Test.** The case `leads/kill_loses_queued_log_lines.py`, expected to fail.
