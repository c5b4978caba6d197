# F310: A payment that 0.2.0 redirected to an equal URL gets 502

It was seen in an upgrade, with a backend that redirects to its query in sorted order.

**Cause.** 0.2.0 noted that redirect, and the request that follows is the noted one by its meaning.

**It is open, and no safe fix is known.** Setting such a note aside is easy, but 0.2.0 kept one note for a request. If the follower
was redirected again, to another host, that left no trace here, and the payment may have run there
([F41](bug-F41-redirect-to-another-scope.md)). So `unknown` is true. If the follower ran at an edge of 0.2.0, it is replayed.
