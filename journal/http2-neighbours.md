# Silent HTTP/2 connections, and resets that fail strangers

## The problems

Both showed on the real programs, with the edge of 0.3.0.

- The edge pinged every 300 s, since gRPC servers end a connection that pings more. Once a relay had dropped its state, all of 20 reads and
  20 payments timed out, while probes on new connections passed.
- Reads and unkeyed writes shared connections. Five phones that cancelled 50 tiles a second failed 46 of another phone's 61 POSTs at Tomcat 10.1,
  and 6 of 123 at a server with Netty's limit of 200 resets.

## Silence

| Option | Verdict |
| --- | --- |
| TCP keep-alive or `TCP_USER_TIMEOUT` | Not built. A relay or a sidecar acknowledges bytes that go nowhere. |
| An empty SETTINGS frame, which gRPC does not count | The first design. It was dropped for the reason in [F295](bugs/bug-F295-pings-end-a-grpc-connection.md): it only gets around the servers' rule. |
| A new connection for each payment, as over HTTP/1.1 | Not built. It takes three round trips with TLS, where a ping takes one. |
| Pings, two at most between a backend's messages | Chosen. A connection that cannot be asked again takes no request until it speaks. |

A payment goes only within 10 ms of a frame, or after a ping. Other writes allow 1 s, since their wait is the main number and a far backend would add its
round trip to most of them. Reads need no proof, because they can be sent again. All 40 requests of the case now get 200. Sixteen calls of 12 s, 1.1 s apart, to a
default grpcio server all succeeded too.

Silence does not close a connection by itself. A paused backend is silent too, and closing would put its payments in doubt. So a connection of reads is closed only
once a new one has opened, and one of writes waits for the route's limits.

HTTP/1.1 has no ping, and there only reads take a connection that has rested. They set `TCP_USER_TIMEOUT` to 1 s on it.

**What is left.** A write that leaves in those 10 ms or 1 s after the connection died still ends as unknown. Over HTTP/1.1, a relay that acknowledges a read and drops it looks like a slow handler.
Two fixes for that were weighed and not built. A second try on a new connection would run every rare slow read twice, even at a lone backend. A probe before each use of a rested connection would add a round trip to every read at a quiet edge.

## Resets

| Step | A stranger's failures at Tomcat, while GETs are cancelled | While gRPC calls are cancelled |
| --- | --- | --- |
| Before | 42 GETs, 46 POSTs and 44 calls, of 61 each | 35 POSTs and 37 calls, of 62 each |
| Four lanes, at most 100 resets on a connection, and a read's second try alone | none | 37 calls of 61 |
| Turns, once a backend has said ENHANCE_YOUR_CALM after resets | none | 3 calls of 61 |

The first three were measured only together. We had expected the bound of 100 to protect gRPC calls, where the edge cannot tell a read from a write. Tomcat ends a new
connection after a handful. Giving every call its own connection from the start would close the gap, at a socket for each open stream on all servers. So a pool learns it, from
the first connection that it loses. Holding a reset back until its neighbours have finished was not built: a stream that never ends would hold it for good.
