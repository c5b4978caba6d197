# F292: A doubt that outlives its redirect gets 422 at its first URL

It is the cost of [F229](bug-F229-redirect-expires-before-its-payment.md)'s fix.

**Cause.** A note expires as a settled key does, and a doubt does not.

**It is open, and was not attempted.** The follower's claim would have to carry the notes that led to it, but their addresses are
hashes of requests that it has not seen. The 422 is true: the key was used for another request, which may have run. A status query,
or the last URL, gives the outcome.
