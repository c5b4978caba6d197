# Departures from QUIC's security rules

The audit of the engine against the RFCs had listed them, and they were left as stated limits.

| Rule | It did | Now | Test |
| --- | --- | --- | --- |
| RFC 9000 9.5 | With no spare, a connection ID was used on a new path, which links the two addresses | The client ends the connection silently. The server stays on the old path until it is given an ID | `secrecy`, two tests |
| RFC 9001 5.7 | A server opened early 1-RTT packets to learn that its client was real | It looks only at whether they bear the ID that it chose | `a_server_learns_that_its_client_is_real_without_opening_an_early_packet` |
| RFC 9001 6.6 | Uses and forgeries of Initial and Handshake keys were not counted | Both are, for each key | `keys`, the last two |

All five tests failed before.

**Cost.** A phone has three spare IDs, and gets one back a round trip after each move. A fourth change of network with no contact in between, or one just after the handshake,
ends the connection, and its requests fail as they would at any lost connection.

**Left.** The time to protect a packet still depends on its number's length (RFC 9001 9.5). An ID is still kept across a change of network in the handshake, and by a server that goes back from a
failed path with no spare. None of these was attempted.
