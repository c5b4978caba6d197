# F3482: the outbox gave an entry up after a backend's conflict

Seed 235 of the simulation found it. The fix of F3326 caused it, and it was never released.

**Cause.** The question that follows a 409 was judged like the last question about an expired entry, so any doubt ended the entry.

**Fix.** That question is a call of its own. If it brings no end, the entry stays first.

**Cost.** None.

**Test.** `an_entry_with_time_left_outlasts_a_question_that_brings_no_end`, and seed 235.
