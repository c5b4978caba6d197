# F87: A retry with a fresh timestamp charged again

The bindings tester found it. The payment was answered, and then its body or its 303's follow-up failed. The retry had a new
`?ts=`, and ran as a new payment.

**Cause.** A changed request counted as a repeat only after no response or a 5xx.

**Fix.** The status no longer makes a request new ([F84](bug-F84-backup-host.md)). With another query, a keyed retry goes under
the first key and the ledger compares them. With another body, or with no key, it is refused.

**Cost.** Two different POSTs to one path in one call now need keys of their own, or the tag `REPEATABLE`. A test that expected
both to run uses two paths instead.

**Test.** `OkHttpRepeatsTest.kt`: "a retry with another query never runs a POST again", and the same for a path and a body.
