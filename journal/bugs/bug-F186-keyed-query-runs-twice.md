# F186: a QUERY with a key ran at every retry

The second core tester found it.

**Cause.** The edge asked the `http` crate whether a method is safe, and that counts QUERY.

**Fix.** The edge names the four methods that ignore a key.

**Cost.** None.

**Test.** `callers::only_the_four_methods_of_reading_ignore_a_key`.
