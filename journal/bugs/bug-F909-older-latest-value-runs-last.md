# F909: An older latest value took effect after a newer one's success

Outside tests of phones showed it, after an edge's crash and after nginx's own 504. The order is not fixed.

**Cause.** A backend can still be working on a value whose answer is lost. After the 504 the app was not even told so, since it got a response.

**Fix.** A latest write ends as unknown after a relayed 502, 503 or 504 with no edge's mark.

**Cost.** That includes those statuses from a server that is not Larkwire.

**Test.** `relays::a_gateways_error_leaves_a_latest_value_unknown`.

## Why no client or edge can fix the order

An edge is about to write value 1 to a backend, and is killed. In run A that is just before the write. In run B it is just after, and the backend takes a time T to store the value.
Whatever the edge had recorded, even in the ledger, is the same in both. So are all bytes that the phone and the other edges get, since the backend's answer goes to a closed connection.

If the client sends value 2 after a time t in run A, it does so in run B too, and for T above t value 1 stays. HTTP can neither bound T nor recall a request. So the only safe client never sends
that name again, also after a restart of the app. The backend then keeps an older value in both runs, which is the bug's own harm, at every crash.
[True outcomes](../true-outcomes.md#an-older-latest-value-f909) weighs the partial measures.
