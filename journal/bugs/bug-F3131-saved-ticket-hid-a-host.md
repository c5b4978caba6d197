# F3131: a saved ticket hid a host that the edge's certificate had gained

The outside test of the client library found it.

**Cause.** A process's first connection was taken for a full handshake.

**Fix.** It is taken for one only if it has offered no ticket.

**Cost.** An app that asks for a foreign host right after its launch makes one full handshake, and loses its saved ticket.

**Test.** `a_saved_ticket_does_not_hide_a_host_that_the_certificate_has_gained`.
