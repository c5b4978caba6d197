# R14: Departures from QUIC's security rules

The audit of the engine against the RFCs had listed them, and they were left as stated limits.

| Rule | It did | Now | Test |
| --- | --- | --- | --- |
| RFC 9001 5.7 | A server opened early 1-RTT packets to learn that its client was real | It looks only at whether they bear the ID that it chose | `a_server_learns_that_its_client_is_real_without_opening_an_early_packet` |
| RFC 9001 6.6 | Uses and forgeries of Initial and Handshake keys were not counted | Both are, for each key | `keys`, the last two |

All three tests failed before.

**Left.** The time to protect a packet still depends on its number's length (RFC 9001 9.5), which was not attempted. With no spare, a connection ID is
still used on a new path (RFC 9000 9.5). We fixed that, and [undid the fix](bug-F335-changes-of-network-end-a-connection.md).

**Since 0.3.0** a client with no spare ID ends the connection and dials anew. This time HTTP/3 hears of it, so its requests end. The price is that a
fourth change of network with no contact in between ends an open write with no key as unknown. A server with no spare still follows its client.

We tried eight IDs for a client in place of four, to make that rarer. It failed `each_lost_packet_delays_only_its_own_streams_in_standard_mode`: after 109 of its
losses, a tile of a pan two seconds later came 42 ms late, where 34.5 is allowed. The traces show tiles of one burst trading places, with small requests
no later, so any change to the handshake's bytes may do the same. We left the test alone, and kept four.
