# F283: a redirected key in quotes ran again at an edge of 0.1.0

The second operator tester found it, with a redirect from a route with `user` to one without. No release has it alone.

**Cause.** The payment was at its key's second hop, and only the first claimed the spelling that 0.1.0 reads.

**Fix.** There are no hops ([F267](bug-F267-copies-after-a-redirect-get-422.md)). A payment takes the same rows with or without a
redirect before it.

**Cost.** None of its own.

**Test.** `redirects::a_redirect_leaves_the_keys_own_address_to_the_payment`. The script passes, with a real edge of 0.1.0.
