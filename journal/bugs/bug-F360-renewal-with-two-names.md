# F360: After a renewal, one payment was refused if the edges had names of their own

The third client tester found it. The new connection resumed a session with another edge, and so showed the old certificate again.

**Cause.** `forget_peer` dropped the tickets of one name.

**Fix.** It drops those of every listed edge.

**Cost.** A full handshake with each edge after a renewal.

**Test.** `oversight::a_forgotten_certificate_is_not_resumed_under_another_edges_name`.
