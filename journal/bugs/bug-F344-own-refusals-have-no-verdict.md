# F344: The edge's own 431 has no verdict

The core tester found it. A retry of a payment that had run, with a head of over 64 KiB, got a bare 431. 0.2.0 has it too.

**Cause.** hyper, h2 and the HTTP/3 layer each refuse a head that they cannot read by themselves, before the edge sees a request.

**Fix.** Each now has the verdict `invalid`.

- HTTP/3 is ours, and is told the field.
- For HTTP/2, the layer that already spells out each block swaps a head past the limit for a marked one, which the server refuses itself.
- hyper has no hook for its own answers. Copying its checks ahead of it would miss whichever we overlooked, so we mark what it writes instead.
  It is given a head only once the last response is flushed, and so anything that it writes before it calls the service is its own.

**Cost.** A pipelined request starts after the previous response has reached the kernel, and not while its end is in hyper's buffer. Not measured.

**Test.** `unreadable`, in crates/larkwire/tests/pressure. Both of its tests failed before.
