# A peer is an edge or a plain server

## The problem

Up to 0.5.0 a phone could reach its edge through an HTTP proxy. The client then guessed from each answer whether the proxy had made it, or had repeated the write.
The edge guessed from headers whether its phone was old and behind one. That took four enums, a private content coding, five headers and a setting.
It still left seven open bugs (F1306, F1200, J47, F1305, J10, F1203, F1487). With a `backup` server, real nginx charged a payment twice while the app saw 201.
Such a proxy also ends QUIC, so a phone behind it had lost repair and compact headers already.

## Options

| Option | Outcome |
| --- | --- |
| One more guess for each bug | Each earlier one had a next counter-example. F1306 has no sign at all: the backup's 503 is the same as nginx's own |
| Refuse only writes at a proxy, and keep end marks for reads | A prototype of 9 lines ended three bugs. The coding and its rules for caches, ranges and gzip, about 550 lines, would stay for reads that gain nothing from Larkwire |
| **The handshake decides, once for a connection** | Chosen. A client with named edges sends nothing to any other peer. Any other client speaks ordinary HTTP to it |
| Offer only `larkwire-h2` over TCP, so that TLS itself fails | The app would get the alert `no_application_protocol`, which names no next step |

## Decisions within it

- **A refused peer is a failed dial.** So the navigator goes on to other edges, and no code above a link can reach such a peer.
  A wrong certificate over TCP never ends a search, because of captive portals, so the error would have come after 75 s. A proxy has the right certificate.
  It ends the search at its third handshake, after about 1.5 s on loopback. UDP may still pass through, and that leaves QUIC time to win.
- **A plain server's GOAWAY is not believed for a write.** RFC 9113 allows a retry, but J47 is a proxy that lists a request wrongly. It costs an unknown outcome for a write that crosses a graceful close. Writes that wait for a stream still move.
- **A phone of 0.5.0 behind a proxy gets 501 `invalid`.** During an upgrade the proxy may have given a copy to an old edge. That phone takes any verdict through a proxy as "may have run", so its write ends as unknown.
  One that names no edge gets the status, and 501 promises nothing, where a 4xx would. nginx has no `proxy_next_upstream` for 501, so browsers keep their edge.
  Refusing only `larkwire-end` would let the question for a stamp pass, and the payment would then leave, perhaps for a backup server. That question has `larkwire-wary`, so that is refused too.
- **An older phone gets `unknown`,** since up to 0.3.0 it believes a refused repeat. A third party with a stamp and a secret sends the same bytes, so it must now add `larkwire-client`.
- **The version is in the handshake.** A header on every request would cost the edge a map entry for each tile. One on the first requests only would change the shape that compact blocks have just learned.
  It is three numbers, so no text of a client's reaches a label.
- **An app's own key that an edge turns away is unknown,** whatever the reason. Some reasons come after the ledger was asked, but the client would have to infer that from their names.
  A call that reached no edge stays "not processed", or every payment in a tunnel would be a doubt.

## A cut body through someone else's proxy (F1201)

Refusing responses with no length to HTTP/1.0 would break nginx's default set-up. Holding them to learn a length would delay streams.
0.5.0 ended such a response with a TCP reset, and nginx 1.26 still passed it on as whole. It does pass on a TLS error. So the edge now writes a fatal alert, and curl through nginx fails over both HTTP versions.
An edge that is killed can write no alert, and HAProxy 2.6 loses a stream's reset. Those remain as a limit.

## Wrong guesses

- That a peer which names itself can be believed in all. A library `Server` can pass on the 503 of its own call to an edge, and a test showed a POST sent again for it. So its verdicts still count only if the app has named it, or it has a ledger.
- That 0.5.0 needed the edge to say `unknown` for a key that may be lost. It reads `larkwire-reason`. Only 0.4.0 did not.
