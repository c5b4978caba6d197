# F356: A payment to `/` lent its key to any path with a final slash

The third client tester found it. A token request to `/open/token/` took the key, and `status` reported the token.

**Cause.** A path that ends with the payment's is taken for it under a new base URL, and every such path ends with `/`.

**Fix.** For a key, the root matches only itself. We first applied that to every likeness, which caused F390.

**Cost.** A keyed payment to `/` that gets both a new base URL and a new body is refused.

**Test.** `OkHttpLookalikesTest.kt`: "a token request does not get the key of a payment to the root".
