# R6: A bare key runs again in quotes at an edge of 0.1.0

It was [on record](../recorded-bugs.md) from 0.2.0. **It is open: two attempts failed.**

**Cause.** 0.1.0 knows a key only as it is spelt. A key in quotes claims both spellings, but a bare one only its own.

**First attempt.** Every bare key also claimed its address in quotes, with no response there. That doubled the rows of ledgers that
0.1.0 never saw, and `payments::two_edges_racing_on_each_key_run_it_once` caught a retry that read only that row as settled.

**Second attempt.** The same with the response, and only where an earlier release had used the ledger. The case passed, but the tester
of the payments' fixes found a worse bug. An edge of 0.2.0 takes over both rows of a doubt and drops their annex. They are then the
same as those of a key that came in quotes, so the next takeover sent a bare key in quotes, and a backend that deduplicates charged
again. That needs no change of spelling and no edge of 0.1.0. Taking the retry's own spelling would bring back
[F54](bug-F54-takeover-in-another-spelling.md) for such doubts. So it was undone, and
`upgrade::a_bare_key_stays_bare_after_a_failed_takeover_by_0_2_0` keeps it out.

No rows can cover a key with parameters after its quotes, which has endlessly many spellings. Only shutting 0.1.0 out closes all of
it, as `ledger spread` does, and that ends the rolling upgrade.
