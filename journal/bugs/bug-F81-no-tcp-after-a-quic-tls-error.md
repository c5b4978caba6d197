# F81: A TLS error on the UDP port kept TCP from being tried

The client tester found it, with a site whose address served HTTP/3 only for another name.

**Cause.** A search was called hopeless from QUIC's certificates alone.

**Fix.** Such an error dials TCP at once, and the search ends only when that has failed too.

**Cost.** Where TCP gets no answer at all, a wrong certificate is reported at the silence limit.

**Test.** `reach::a_wrong_certificate_on_udp_leaves_tcp_to_be_tried`.
