# F57: a response that a crash cut was stored as whole

The leads tester found it. `charged cents=1` was replayed for 125.

**Cause.** A response with neither a length nor chunks ends with its connection, and so does a crash.

**Fix.** Such a response is a doubt, with the reason `unframed`. The exception is a whole JSON object or array, which shows
its own end.

**Cost.** A backend that never gives a length, and does not answer in JSON, leaves every payment in doubt.

**Test.** `payment_streams::a_response_that_only_a_close_ends_is_a_doubt_unless_it_shows_its_own_end`.
