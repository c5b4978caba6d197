# A sticky client's reads were repeated only at the backend that broke them

The outside test of the fixes of operations found it. One client got 502 for 73 of 73 reads, beside a healthy backend.

**Cause.** The fix of F3187 kept every second attempt at the client's own backend, even if a new connection had broken. That is no idle close.

**Fix.** An attempt that was turned down, or whose kept connection broke, stays with its backend. After a new connection has broken, the read goes to another. The kept connection's breakage uses up no repeat, or the first read would still be lost.

**Cost.** A sticky pool may send a read three times: twice to its own backend, and once to another.

**Test.** `standing.rs`: `a_sticky_read_goes_elsewhere_once_a_new_connection_has_broken`.
