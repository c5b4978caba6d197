# F953: A payment in doubt ended as not processed

The outside test of leads found it, with `backend_deduplicates` and a backend that was down.

**Cause.** A takeover passed on the edge's own `unavailable`.

**Fix.** `trip::release` gives every answer of an attempt that did not run, and after a takeover says `unknown`. So does a takeover that the ledger fails to write. A request that its backend's protocol cannot carry now frees its key, since nothing left.

**Test.** `takeovers::a_takeover_that_reaches_no_backend_is_still_in_doubt`.

**Cost.** The client no longer waits for the backend within that call. The app resumes later.
