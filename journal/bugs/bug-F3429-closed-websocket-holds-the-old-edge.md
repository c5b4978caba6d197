# A half-closed WebSocket kept the old edge alive after a take-over

The outside test of the fixes of writes found it. With a sleeping client the old edge was still there after 75 s, where 0.6.0 left after 9 s. The fix
of F3090 caused it.

**Cause.** The server waited for the client's direction for as long as the edge wanted it, and neither a drain nor a take-over ended that wait.

**Fix.** The wait also ends when the connection's turn to go has come. The client then has 10 s, and more while it keeps sending.

**Cost.** A client that sleeps through a stop can lose its last messages, as it would with an open WebSocket.

**Test.** `a_half_closed_tunnel_with_a_silent_client_holds_up_no_drain`.
