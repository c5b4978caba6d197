# F1168: The search for a name misread four kinds of reply

The outside test of the rewritten resolver found them. One wrong NXDOMAIN sent 8 of 50 payments to a search domain's wildcard. A quick SERVFAIL for AAAA ended the search. A referral emptied a pool. An answer about A that came 500 ms after AAAA's was dropped. Only the last is in 0.4.0.

**Cause.** Denials were counted only after the last meaning, the two families' replies were judged in their order of arrival, and any empty reply passed for an answer.

**Fix.** The search stops at the meaning that last answered until that has been denied three times. A's reply is always awaited, and judged first. A referral is a failure.

**Cost.** If a server drops AAAA questions, a meaning that exists with no A records still ends the search, since it may have only IPv6.

**Test.** The edge's `names::one_denial_moves_no_pool_to_a_search_domain`, `the_answer_about_ipv4_counts_though_it_comes_last` and `a_referral_is_no_answer`. Each failed before.
