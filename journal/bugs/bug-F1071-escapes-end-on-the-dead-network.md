# F1071: A tunnel at the handshake's end left the connection on dead Wi-Fi

The outside test of the transport found it. The write ended as unknown, 10 s after cellular had returned.

**Cause.** The client moved to and fro four times, and then stayed.

**Fix.** It goes on, every 3.6 s or so, for as long as it is stranded.

**Test.** `changing_networks::a_first_write_outlives_a_tunnel_from_which_only_one_network_returns`.

**Cost.** Half of such a tunnel's probes take the metered network.
