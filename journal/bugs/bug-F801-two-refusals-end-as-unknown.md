# F801: A payment that two edges refused ended as unknown

The [audit](../audit.md) showed it, with an expired token.

**Cause.** An attempt that was left open counted as one that may have run, whatever it was answered later.

**Fix.** Such an attempt raises the call's past only to `LeftOpen`. If every one of them is then refused by its edge, and nothing else is in doubt, the refusal stands.

**Cost.** None is known. The call already waited for those attempts.

**Test.** `refusals::a_refusal_stands_once_the_attempt_that_was_left_open_is_refused_too`.
