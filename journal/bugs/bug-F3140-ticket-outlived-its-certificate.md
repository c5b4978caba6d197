# F3140: a running app went on using tickets after its server's certificate had expired

The outside test of the core found it.

**Cause.** A chain was judged again only when its ticket was read from a file, and each resumed session brings a new ticket.

**Fix.** The verifier remembers the chains that it has passed. Each dial, over QUIC or TCP, judges those of its name again, and
forgets the name's tickets if one fails.

**Cost.** One more check of a chain for each dial, at most once a second.

**Test.** `a_chain_that_has_passed_is_found_to_have_expired`.
