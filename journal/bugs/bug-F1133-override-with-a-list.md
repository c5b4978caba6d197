# F1133: an override with a list needed no token

The second outside test of the edge saw a POST with `x-http-method-override: GET, x` get 200, where `GET` got 401.

**Cause.** Admission compared the whole value. It also knew fewer names of such headers than retries and payments did.

**Fix.** Each item counts, under any of those names.

**Test.** `admission::each_item_of_any_override_may_be_the_method`.

**Cost.** None.
