# F1324: Behind a compressing proxy, a payment did not wait for the ledger

The outside check of a record under load found it. With a deadline of 60 s, a payment gave up after 11 s of an outage of 20 s.

**Cause.** The client looked for `ledger_down:` in the compressed body.

**Fix.** That of [F1323](bug-F1323-compressed-refusal-read-as-not-processed.md). After a 503 whose reason is not known, a payment or a question for the ledger waits. Other requests give up as before.

**Test.** `refusals::a_payment_waits_unless_it_has_read_that_the_ledger_is_not_the_reason`.

**Cost.** With an edge of 0.4.0 behind such a proxy, payments also wait for dead backends, with an attempt about every 3 s until their deadline.

**Without the fix.** With no wait after a reason that is not known, the test failed at the compressed `ledger_down`.
