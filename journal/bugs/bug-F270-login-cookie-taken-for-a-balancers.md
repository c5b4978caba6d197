# F270: a login cookie was taken for a load balancer's

The third core tester found it. Two users shared an app's API key, and differed in `balance_session`. The second got the first's
receipt. 0.2.0 has it too.

**Cause.** One list served two ends. A cookie with a part such as `balanc` in its name was no proof, which errs on the safe side.
But it was also ignored, which does not.

**Fix.** A cookie is ignored only if its name starts as a known maker's does, or has no word but those for a server or a
preference. Headers had the same mistake, in the prefixes `accept-`, `content-` and `sec-`, which are now lists of standard names.
An HTTP signature was ignored whole, though its `keyid` can be all that names the caller. That part now counts.

**Cost.** A balancer's cookie with a word of its own, such as `shop_lb`, costs a replay if it changes between attempts, until the
route ignores it.

**Test.** `callers::callers_who_differ_in_any_header_or_cookie_of_the_app_are_two`. The script passes.
