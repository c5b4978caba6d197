# F309: A crash while a redirect was repeated left a doubt

The tester of the payments' fixes found it. 16 of 16 keys were in doubt after a kill, though none could reach the backend. The fix
of F267 caused it.

**Cause.** The key was claimed before its notes were read.

**Fix.** On a route that names a redirect, a key that the client has not just drawn is read first. A claim is left to a crash only
in a true race.

**Cost.** One more round trip to the ledger on such routes.

**Test.** `redirects::a_retry_that_is_only_redirected_again_claims_nothing`.
