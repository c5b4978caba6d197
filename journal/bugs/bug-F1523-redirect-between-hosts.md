# F1523: A redirect between hosts defeats the fallback (open)

The outside test of the clients and bindings found it. With the edges down, a request waits out its timeout if a redirect takes it to a second installed host, or if a cached one takes it by way of a third.

**Cause.** `Transport` has one fallback for a pass, and only the pass's first network request may choose it, since choosing starts the pass again.

**Why it is open.** Each request of a pass would have to choose its own way, which is a redesign. No fix was tried.

**Test.** `jvm/redirect_between_hosts_defeats_the_fallback.py`.
