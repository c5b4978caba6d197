# F683: a take-over refused uploads that ngtcp2 had opened and not yet sent

Its author found it with ngtcp2, before any release: 82 of 100 uploads were refused.

**Cause.** The GOAWAY that names the last request came four round trips after the first, as in a drain. ngtcp2 opens more requests than it has room to send, and sends them one after another.

**Fix** (f255e73b). An edge that has been taken over names the last request only once the client is idle, or half of `drain_timeout` has passed.

**Cost.** The old process [stays for longer](../take-over.md#other-clients).

**Test.** `test_ngtcp2_finishes_its_requests_at_the_edge_that_took_them` in `interop/test_take_over.py`, which failed before the fix.
