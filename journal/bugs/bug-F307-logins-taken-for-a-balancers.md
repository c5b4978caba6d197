# F307: More logins were taken for a load balancer's cookies

The tester of the payments' fixes found it. With a shared credential, Bob got Alice's receipt if they differed only in
`AWSELBAuthSessionCookie-0`, in `NSC_AAAC` or in a second signature's `keyid`.

**Cause.** Names were ignored by their maker's prefix, and makers name their logins alike. Only the first `keyid` was read.

**Fix.** Balancers' and CDNs' cookies are listed whole, but for two whose names end in a pool's. Citrix's have no fixed names, and
are no longer ignored. A header with several signers counts whole.

**Cost.** A third-party retry that has gained a Citrix cookie, or has several fresh signatures, gets 403 until the route ignores
that.

**Test.** `callers::callers_who_differ_in_any_header_or_cookie_of_the_app_are_two`. `NSC_wt_mc` left the list of names that may
differ.
