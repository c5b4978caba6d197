# F914: A running app refused a host that was added to the certificate

The outside test of phones showed it.

**Cause.** A resumed session shows the certificate of its first handshake, and brings new tickets.

**Fix.** Before it refuses a host, the client makes one full handshake. Our first try failed its test: tickets that were still on their way brought the old
certificate back. So none is kept for 5 s after a server is forgotten.

**Cost.** An app that keeps asking for foreign hosts reconnects after 5 minutes, and then ever more rarely, down to once an hour. A new host can wait as long there.

**Test.** `authority::a_host_that_is_added_to_the_certificate_is_served_and_a_foreign_one_costs_one_handshake`.
