# F363: Closing another server's 202 can lose a short upload

Closed by [whole writes](../whole-writes.md). What follows is from before that.

The third client tester found it. Node had been sent the body, and dropped it at the reset. Plain OkHttp loses it too. It is open.

**Cause.** Only an edge reads on after a response is dropped (F326).

**What was tried, and undone.** The client read on too, for 30 s and 256 KiB, after any success but a 200. The next tester cancelled 100 event streams that had begun
with a 201. All stayed open, and took every stream that the server allowed. A server that has yet to read and one that streams until it is cancelled send the same bytes, as in F212.
A bound on their number would keep most of both faults.
