# F3002: A second copy's error was stored for a charge

The outside test of payments found it. Under `backend_deduplicates` a backend charged and died, and another answered the second copy with a marked 409. That became the result.

**Cause.** Both copies have one attempt's name, and a mark excused a repeat from the rule that only a 2xx or 402 ends a doubt.

**Fix.** A mark no longer excuses it. Under `settle_path`, a second copy's error is asked about.

**Test.** `settling::under_backend_deduplicates_a_broken_call_goes_to_another_backend_at_once`.

**Cost.** Such a payment stays in doubt until its retry.
