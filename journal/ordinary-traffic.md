# What nginx serves

**Problem.** A team that tried real apps met faults that no test of ours had: our tests sent what our client sends.
`interop/test_nginx.py` now sends 272 exchanges through nginx 1.26 and the edge, and compares what both ends saw.

## curl and early SETTINGS

curl 8.14 on OpenSSL's QUIC marks its encoder stream as blocked for good if a timer fires during its handshake. Behind nginx its first request still passes,
since that is encoded before nginx's SETTINGS arrive. Ours came with the handshake, so the request referred to inserts that never left: 30 of 1,000 hung on an overloaded machine.
`blocked_streams = 0` hid that, at the price of every client's compression. Now SETTINGS go early only to a client that offers the ACK frequency extension, as every Larkwire client does,
and 1 of 2,000 failed. Other clients lose the table for what they send in their first round trip.

## Targets

`/stops?lines=["7","12"]` got 400. `http::Uri` refuses `"`, `<` and `>` in a query, and both hyper and h2 build one before we see the request.

| Option | Why not |
| --- | --- |
| Patch `http` | A fork, which `cargo install` would not use |
| Our own HTTP/1.1 and HTTP/2 servers | About 1,200 lines that face the internet, to change three bytes |
| Rewrite `:path` in place | An indexed path changes size, so h2's table would evict differently from the client's |
| Forward the escaped form | Most backends decode it alike, but a signature over the URL breaks |
| A filter before the library | Chosen. It escapes the target, and carries the original in a field that must escape to the same URI |

For HTTP/2 the filter decodes each block and hands h2 plain literals. The decoder is 90 lines on QPACK's primitives.
`loona-hpack`, which we read, builds its Huffman table anew for each string. For HTTP/1.1 the filter must follow the framing, and a second
parser invites smuggling. So it changes nothing more on a connection after any framing that could be read in two ways.

## HTTP/2 without hyper

hyper cannot send a 1xx, reset one stalled stream or set h2's budget for short frames, and each of those was a reported fault. h2
can do all three. A larger budget alone would let 1-byte frames hold 255 times their window. Instead each stream gathers its frames as they
come, and the filter yields every 128 frames so that it can. The connection's window was 128 KiB, so two unread uploads stopped a payment. It
now has room for every stream, and each upload's 96 KiB are charged at admission.

## Time limits

25 s for a head and 30 s in all for a payment's body ended healthy work. A dead edge or backend is found by silence and probes, so these limits need only
bound a slow one. They are now nginx's 60 s and count only stalls, and the client waits 75 s so that the edge's verdict comes first. nginx's 60 s would still end
a gRPC stream that begins late, so streams get `stream_timeout`, unless their backend has failed its probe.

## Alt-Svc

A setting for the outer port would leave the default wrong. The request's own authority names the port that the client reached, so the edge uses that.

## Wrong guesses

We expected the comparison to find more. Once the reported faults were fixed, its first run had seven differences: six were nginx's own (it drops `x-pad` and names
with dots), and one was [the early response](early-responses.md#chromium). A second round of rarer and malformed traffic found nine more kinds, each now a stated rule.

About 1% of curl's HTTP/3 requests then hung, and 0.1% behind nginx. We suspected our QPACK. curl's trace showed that it had tried to write its encoder stream during the handshake, and
never tried again, so its request referred to inserts that were never sent. The test replaces a run whose trace shows that.
