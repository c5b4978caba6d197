# The client's own questions indexed a path that was marked for no indexing

The outside test of the core found it. A payment's right guess at a path took 1,109 bytes, and a wrong one 1,447.

**Cause.** The queries for a stamp and for the time went to the request's whole URL, with no mark.

**Fix.** They go to `/`.

**Cost.** Nothing.

**Test.** `the_clients_own_question_does_not_carry_the_apps_path`.
