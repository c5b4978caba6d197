# F922: a `get` in lower case needed no token

The outside test of the edge found it. gunicorn 20 served it as a GET.

**Cause.** Only the check for a key allowed for a method's case. QUERY escaped both `user` and `writes_only`.

**Fix.** All three rules share one reading of a method, which covers its case and headers that override it.

**Test.** `admission::whatever_may_run_as_a_read_needs_a_token_but_a_preflight_does_not` and `admission::whatever_may_run_as_a_write_counts_as_one`.

**Cost.** QUERY counts against a limit on writes.
