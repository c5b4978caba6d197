# F216: The timeout of `prepare` became the payment's

The second client tester found it. A healthy payment ended as unknown after 1 s.

**Cause.** The handle kept all of the prepared request's extensions.

**Fix.** It keeps only the client's own. It also made `prepare` return a handle that the request already had, which caused F275.

**Cost.** None.

**Test.** `test_lifetimes.py`: `test_its_timeout_is_not_the_payments`.
