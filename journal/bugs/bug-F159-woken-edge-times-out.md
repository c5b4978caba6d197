# F159: an edge that woke threw away a payment's answer

The trust tester found it. The 201 lay in the socket, and the client got 504.

**Cause.** A process that wakes finds its timers due before it has seen that its sockets are readable.

**Fix.** A long gap between two looks at an attempt does not count against the backend, and no limit ends an attempt without
a last look of 50 ms. The limits on bodies and on HTTP/2 pings work alike.

**Cost.** A timeout comes 50 ms later.

**Test.** `paused_edge::a_payment_that_was_answered_during_a_pause_is_no_doubt`, which stops a real edge.
