# F331: A retry that had gained a balancer's cookie got 403

The tester of the latest payment fixes found it. Our fix of F307 caused it.

**Cause.** That fix listed names whole, and missed some.

**Fix.** Those of the tester's names under which no login is known are ignored again. Citrix's are not, and the manual says so.

**No fix is possible** for a cookie that the edge does not know. A retry that has gained one is the same request as that of a
stranger who shares the other headers and logs in by it ([F307](bug-F307-logins-taken-for-a-balancers.md)). Telling Citrix's by
the shape of their values would be one more guess, and a wrong one gives away a receipt.

**Cost.** None.

**Test.** `callers::what_libraries_make_anew_for_each_attempt_does_not_hide_the_caller`.
