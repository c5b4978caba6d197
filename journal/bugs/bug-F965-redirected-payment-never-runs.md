# F965: A payment that was redirected for a final slash could never run

The outside test of double runs found it: curl followed a 308, and got 422.

**Cause.** A redirect is the stored result, and no route could state that its backend redirects before it acts.

**Fix.** A route may list 307 and 308. The edge then follows one that differs only by a final slash, under the same claim. The key keeps its one row, and no client sees that redirect, so F268, F292 and F420 cannot return. Any other redirect is stored as before.

**Test.** `redirects::a_listed_redirect_for_a_final_slash_is_followed_once_under_the_same_claim` and `any_other_redirect_is_stored_even_if_it_is_listed`.

**Cost.** Such a route keeps a payment's body until the response begins. Without the statement nothing changes, since a handler may charge and then redirect.
