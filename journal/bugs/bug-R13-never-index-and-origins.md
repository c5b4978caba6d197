# R13: HTTP/2's never-index bit was lost, and origins are not checked

Both were on record as departures from the RFCs.

## The bit

A field that an HTTP/2 client or backend had marked reached the next hop unmarked, and could enter its table.

**Cause.** h2 reads the bit and does not report it.

**Fix.** The layer that already decodes each block for h2 adds one field that lists the marked names, and heads and trailers are marked from it.
Over HTTP/3 a sensitive value of a response or a trailer is now never indexed. The ledger does not store the bit, so no field of a replay is
indexed. A pseudo-header has no value to mark, and h2 never indexes a path.

**Cost.** That field counts towards the limit of a head, with 54 bytes and the names. A replay's fields are literals.

**Test.** The two in `never_indexed`.

## Origins

This stays open. A client with edges sends every request to one of them, and verifies the edge's name. The first example of 0.2.0's manual has
`edge1.example.com` as an edge and `api.example.com` in the URL, and needs no certificate for the second. Checking origins would stop every such
deployment at the upgrade of its apps. Nothing else tells the app's own hosts from others, so a safe default needs a list from the app.
