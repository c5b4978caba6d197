# F375: An edge that was killed in a quoted retry made a doubt of a confirmed payment

The core tester's record found it. 9 of 12 confirmed payments were listed as in doubt, and after `resolve --ran --body`, retries in quotes got the operator's response.

**Cause.** Such a retry claims the key in quotes in the commit that finds the bare key settled, and releases it in the next. The commands knew a row
beside a settled key for a leftover only if it was a user's copy, and only `list` hid even those.

**Fix.** Any row of this release at another address than the key's own is a leftover once that is settled. `show` and `resolve` leave those out too. An earlier
release's row in quotes stays a doubt, since 0.1.0 may have run it as a second payment.

**Cost.** None seen.

**Test.** `counts::a_killed_retry_in_quotes_makes_no_doubt_of_a_confirmed_payment`.
