# F160: a redirect went out though the ledger had not noted it

The trust tester found it. After a stall of 12 s, true retries got 422.

**Cause.** The note's error was ignored, and its write was dropped when it was late.

**Fix.** The note is written until it commits, ahead of the key's release, and the redirect goes out only then. See
[F41](bug-F41-redirect-to-another-scope.md).

**Cost.** During a stall the client gets 409 in place of the redirect.

**Test.** `redirects::a_redirect_is_withheld_until_the_ledger_has_it`. The case exits 2, since by default a 307 can no longer
be followed. A copy whose route names 307 and 429 shows the bug on 0.2.0, and passes now.
