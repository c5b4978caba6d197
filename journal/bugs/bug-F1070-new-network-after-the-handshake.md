# F1070: A change of network just after the handshake ended the first write as unknown

The outside test of the transport found it. The write ran, and its answer never came.

**Cause.** The client took up no new list or socket until its handshake was confirmed, which a dead network never allows.

**Fix.** With a Larkwire edge, every change of address between the client's Finished and its first spare ID is an escape.

**Test.** `changing_networks::a_first_write_outlives_any_change_of_network_just_after_the_handshake`.

**Cost.** In that round trip one connection ID shows on both networks.
