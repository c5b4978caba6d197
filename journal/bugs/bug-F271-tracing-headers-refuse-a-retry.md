# F271: a retry got 403 for a tracing agent's header

The third core tester found it, with the names that Elastic, Dynatrace, Instana, SkyWalking, OpenTracing, CloudFront and Front
Door use. The fix of [F47](bug-F47-another-tenant-gets-the-replay.md) caused it, and no release has it.

**Cause.** Every header counts unless it is known to say nothing of the sender, and those were not known.

**Fix.** They are, with a few of their kind. No list can be whole: a name that is missing costs a replay until the route ignores
it, while the other way round it would give away a response. The agents themselves were not run.

**Cost.** None.

**Test.** `callers::what_libraries_make_anew_for_each_attempt_does_not_hide_the_caller`. The script passes.
