# F951: A canary's doubt ran again once `backend_deduplicates` was on

The outside test of leads found it. The other pool had never seen the key.

**Cause.** A takeover was allowed by today's settings alone.

**Fix.** A claim's record ends with whether its route deduplicated, and only such a claim is taken over. 0.4.0 does not read that far.

**Test.** `takeovers::a_doubt_from_before_the_backend_deduplicated_is_not_taken_over`.

**Cost.** A doubt of 0.4.0 needs an operator, unless that release had taken it over. Its edges still take over any doubt.
