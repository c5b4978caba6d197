# F3305: A crowd of retries was told `unknown` of young claims

The outside test of the core found it. With over 256 retries waiting at one edge, 534 of 1,200 payments gave up.

**Cause.** A retry that got no place to look again was given the ledger's status, which knows nothing of settling.

**Fix.** Each way out of the wait gives `OpenClaim::status`.

**Test.** Only the outside test's own case, with 1,200 payments on PostgreSQL.

**Cost.** None.
