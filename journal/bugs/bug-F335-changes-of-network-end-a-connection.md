# F335: Several changes of network hung a POST, or lost its connection

The tester of the transport's fixes found it in two forms. After a fourth `network_changed()` with no contact in between, an open
POST never ended. And the edge stopped following 15 of 160 phones that moved six times on a lossy link.

**Cause.** A fix had stopped both ends from using a connection ID on a new path when they had no spare. The client's abort
bypassed HTTP/3, so nothing ended its requests. The edge waited for an ID that the client issues only once one is retired, and
that frame went to the dead address.

**Fix.** That fix is undone. It traded a link between two addresses, which an observer of both could see, for the outcome of
requests.

**Cost.** The departure from RFC 9000 section 9.5 is back.

**Since 0.3.0** the client ends the connection again, through HTTP/3, which `spare_ids` tests. See [R14](bug-R14-quic-security-departures.md).

**Test.** `secrecy::a_client_with_no_spare_id_keeps_its_connection_on_a_new_network` and
`a_server_with_no_spare_id_follows_a_client_that_changed_its_own`. They replace the two tests of the fix.
