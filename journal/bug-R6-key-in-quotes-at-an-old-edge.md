# R6: A bare key ran again in quotes at an edge of 0.1.0

It was [on record](recorded-bugs.md) from 0.2.0.

**Cause.** 0.1.0 knows a key only as it is spelt. A key in quotes claimed both spellings, but a bare one only its own.

**Fix.** A bare key also claims its address in quotes, if an earlier release had used the ledger in the 30 days before the edge
started. That covers a rolling upgrade, and going back. Keys that Larkwire's client has just drawn are never spelt otherwise, and a
ledger that has been spread refuses 0.1.0.

A first try did so on every ledger, with no response in the second row. It doubled the rows of ledgers that 0.1.0 never saw, and
`payments::two_edges_racing_on_each_key_run_it_once` caught a retry that read only that row as settled, and got 410.

**What is left.** A key with parameters after its quotes has endlessly many spellings, so no rows can cover them. Only shutting
0.1.0 out could, which would end the rolling upgrade. Nor is a key covered that ran before 0.1.0 was first put on its ledger.

**Cost.** On such a ledger, one more row with the response for each such key, until the edge restarts 30 days after the last earlier
one has gone. The ledger cannot tell 0.1.0 from 0.2.0. One query when an edge starts. Neither was measured.

**Test.** `upgrade::beside_an_earlier_release_a_bare_key_also_takes_its_address_in_quotes`. The case passes with a real edge of 0.1.0.
