# F469: On a very slow link, the client's own handshakes keep TCP from connecting

The tester of the clients found it. At 48 kbit/s or less, with no answer over UDP, a request ended as not processed after 10 s, where curl took 0.2 s. At 64 to 96 kbit/s it took 6 to 8 s. With a named edge it passed.

**Cause.** For a server that is no edge, `dial_blind` starts further QUIC and TCP dials about once a second, and each is ended after 4 s. Their packets fill the link's queue, so none finishes.

**Not tried.** Starting no more dials to an address that has taken a TCP connection, and letting that handshake outlive 4 s.

**Test.** The case `leads/own_hellos_keep_tcp_from_connecting.py`.

**Later.** An address has one dial at a time for each transport, and one that has its TCP connection gets the whole handshake limit. The case then takes 7.6 s at 32 kbit/s, as QUIC's hellos still share the link. `navigator::tests::an_address_has_one_dial_at_a_time_for_each_transport_and_keeps_one_that_has_connected` holds it shut.
