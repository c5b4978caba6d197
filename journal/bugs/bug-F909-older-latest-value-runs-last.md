# F909: An older latest value took effect after a newer one's success

Outside tests of phones showed it, after an edge's crash and after nginx's own 504. The order is not fixed: [true outcomes](../true-outcomes.md) says why.

**Cause.** A backend can still be working on a value whose answer is lost. After the 504 the app was not even told so, since it got a response.

**Fix.** A latest write ends as unknown after a relayed 502, 503 or 504 with no edge's mark.

**Cost.** That includes those statuses from a server that is not Larkwire.

**Test.** `relays::a_gateways_error_leaves_a_latest_value_unknown`.
