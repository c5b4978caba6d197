# F1101: An abandoned payment reached its HTTP/2 backend after it was freed

A later outside test of operators' tools found it. The network was cut as the payment left, and returned after the retry had paid.

**Cause.** The claim was given up while the request still lay in the socket of a shared connection.

**Fix.** A payment that gets no head keeps its claim until the backend's TCP has acknowledged all that was written. If that takes 2 s, the connection is reset. To reset it at once would fail others' payments whenever one handler is slow.

**Test.** `http2::a_payment_that_was_given_up_does_not_arrive_when_the_network_returns`.

**Cost.** In a cut, the 504 comes 2 s later, and the connection's other payments fall into doubt.
