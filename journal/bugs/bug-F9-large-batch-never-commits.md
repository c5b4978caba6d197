# F9: A large batch was retried for ever on a slow link

The ledger tester found it. At 5 Mbit/s, a burst of 60 kB responses stopped an edge's payments.

**Cause.** A batch of 4 MiB has 5 s, and after a failure the same batch was formed again.

**Fix.** A failure halves the number of jobs that the next batch may take, and a success doubles it.

**Cost.** The first few batches after an outage are small. Not measured.

**Test.** `stranded::a_burst_that_a_slow_link_cannot_carry_in_one_batch_is_stored_in_several`.
