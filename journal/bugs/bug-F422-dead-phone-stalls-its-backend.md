# F422: A dead phone stalls its payment's large response

Closed by [whole writes](../whole-writes.md). What follows is from before that.

The core tester, a model, found it. A phone was killed before a response of 1 MB. The edge read none of it for 60 s, the backend gave up its write after 20 s, and the
charged payment was left in doubt. **It is open, and no fix was tried.**

**Cause.** A long response is read only as fast as its client takes it, until that client is given up ([F43](bug-F43-streamed-payment-is-aborted.md)).

Giving up sooner would cut a live phone in a tunnel off from a response that is too long to be replayed. Reading ahead needs memory for each such payment, and only moves
the size at which it happens. The doubt is on the safe side.
