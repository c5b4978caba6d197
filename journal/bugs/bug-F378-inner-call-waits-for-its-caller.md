# F378: A handler that passes its key on waits for itself

The fix of [F349](bug-F349-follower-of-any-redirect.md) caused it. **It is open.** Until the first request ends, the inner call is the same as the follower of a redirect
that is still flowing. Two ways were worked through and not built.

- **Hold back every redirect until it is stored.** A long one would have to be kept whole or cut, and one that is too long to store is delivered during a ledger's stall.
- **Mark the claim before a redirect's head leaves,** and wait only for marked claims. That is sound, but only a takeover can rewrite a claim, and it changes the token that
  operators and the claim's own end rely on. It needs a new operation in both stores and the gatherer.

A mistake in either is a second charge, where the bug is a 409. The wait stays.
