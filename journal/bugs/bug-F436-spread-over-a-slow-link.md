# F436: `ledger spread` never finishes over a slow link

The tester of the operator's tools found it. With 3,500 responses of 60 kB, and 4 Mbit/s from the command to the new shard, every run failed, and 512 slots stayed moving. 0.2.0 has it too. **It is open, and no fix was tried.**

**Cause.** A batch has 256 keys whatever their size, and gets 5 s. A full one of 64 KiB responses needs 27 Mbit/s.

**Not tried.** Halving the batch after a timeout, as the edges do since F9.

**Test.** The case `operator/spread-never-ends-over-a-slow-link.py`.
