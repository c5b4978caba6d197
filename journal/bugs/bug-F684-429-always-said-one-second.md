# F684: a 429 said `retry-after: 1` whatever the limit

A tester saw it with `per = "1m"`, before any release.

**Cause.** Every refusal that invites a retry had the same constant header.

**Fix** (e663438f). A 429 gives the limiter's own wait, rounded up to seconds.

**Cost.** It was first left as it was, for fear that Larkwire's client would sleep through a long wait before it told the app. That was not measured.

**Test.** `front_door::a_payment_past_the_limit_claims_no_key_and_holds_up_no_other_phone` checks the wait. It was not seen to fail.
