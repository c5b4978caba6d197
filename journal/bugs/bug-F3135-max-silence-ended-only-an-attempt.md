# F3135: `MaxSilence` did not end a read, a payment or a download

The outside test of the client library found it. With a limit of 2 s, each waited for its deadline of 30 s.

**Cause.** The limit ended one attempt, and the search for the next link knew nothing of it.

**Fix.** That search ends when the silence reaches the limit.

**Cost.** Such a request no longer outlasts a failover that takes longer than its limit.

**Test.** `a_stated_silence_ends_a_read_a_payment_and_a_download`.
