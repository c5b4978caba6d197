# F156: a retry got an outdated redirect, and was charged again

The trust tester found it. Attempt 1 was sent to one place and attempt 2 to another, where it ran. The edge sent attempt 3 to
the first place.

**Cause.** The backend could redirect each attempt anew, while the ledger kept only the first note.

**Fix.** As for [F41](bug-F41-redirect-to-another-scope.md): every claim reads its request's note, so every retry
gets the first redirect.

**Cost.** A payment cannot leave a target that stays down. Its app has to give it up.

**Test.** `redirects::every_retry_goes_the_way_of_the_first_attempt`. The case passes. Its `--same-host` form needs a 307
that can be followed, so it was run from a copy whose route names 307 and 429. That copy shows the bug on 0.2.0, and passes
now.
