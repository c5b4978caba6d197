# F1174: the edge's own 401 had a challenge with no parameter

The fix of F1024 showed it: a stock `URLSession` on Linux crashes on such a challenge.

**Cause.** The edge sent `Bearer` alone. RFC 6750 section 3 demands a parameter.

**Fix.** It sends `Bearer realm="larkwire"`.

**Cost.** 17 bytes.

**Test.** `admission::the_challenge_for_a_token_has_the_parameter_that_its_scheme_demands`, which failed first.
