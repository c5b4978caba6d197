# F344: The edge's own 431 has no verdict

The core tester found it. A retry of a payment that had run, with a head of over 64 KiB, got a bare 431. 0.2.0 has it too.

**Cause.** hyper, h2 and the HTTP/3 layer each refuse a head that they cannot read by themselves, before the edge sees a request.

**It is open.** No fix was tried.
