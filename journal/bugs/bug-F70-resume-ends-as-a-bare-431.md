# F70: Over TCP, `resume` could end as a bare 431

The client tester found it. A payment that had run was resumed with 70 kB of headers, and the 431 with no verdict read as its
outcome.

**Cause.** h2 and hyper refuse a head that they cannot read by themselves, with 400, 414 or 431, and add no verdict.

**Fix.** Once an earlier attempt may have run, the client asks again after such a status. If the backend gave it, the ledger has
it, and it comes back as a replay. If it is bare again, the call ends as unknown. Checking the peer's limit first, as over HTTP/3,
was dropped: h2 does not tell it, and HTTP/1.1 has none.

**Cost.** One more round trip when a resumed payment runs now and its backend answers with one of those three.

**Test.** `wires::a_resume_whose_head_is_too_large_to_be_read_is_unknown` and
`scope::a_refusal_with_no_verdict_is_a_resumed_payments_outcome_only_if_the_ledger_replays_it`.
