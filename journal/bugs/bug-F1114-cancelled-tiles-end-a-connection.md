# F1114: Over TCP, tiles that were cancelled in tunnels ended the connection

The second outside test of clients showed it. An open write ended as unknown after the ninth tunnel.

**Cause.** h2 counts each answer that comes over 5 s after its cancellation as an error, and allows 1,024.

**Fix.** That limit is off, as it is towards backends.

**Cost.** None is known.

**Test.** `other_servers::late_answers_to_cancelled_reads_fail_no_write`.
