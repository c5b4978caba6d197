# Which hosts may an edge speak for?

## The problem

A client with edges sent every request to one, and checked the certificate only against the edge's own name. So an edge
saw, and could answer, requests for any host: a library's call to a bank, or a redirect to one. The case asked for `other.test`
through an edge named `127.0.0.1`, and took its answer.

## Options

| Option | Why not |
| --- | --- |
| Check the certificate against each request's host, and nothing else | Edges are often dialled by address or by a name of their own, with a certificate for that alone. Those apps would have no way left. |
| Dial again with the request's host as the server name | An edge with several certificates would work unlisted, but each host would need its own connection, and so its own header table and failover. |
| Send other hosts directly | The client would then dial addresses that an app with edges never expected it to, past its pins. OkHttp can do that under the app's own settings. |
| Have the edge announce its hosts (RFC 9412) | That is the edge's own word, and the certificate would still have to name them. |
| **The certificate names it, or the app lists it** | Chosen. It is HTTP's rule for reusing a connection (RFC 9110 section 4.3.3), and the app's word. |

The check is where a call gets its link, so it covers each attempt, `prepare`, `status` and a `host` header, and each edge is judged by its own
certificate. A resumed session keeps its first chain. A list holds exact names: a wildcard would bring the bug back for whoever wrote `*`.

A request that meets an edge which does not name its host ends there, and tries no other. Edges that stand in for each other share their names,
and a phone that hopped for each such request would move its other requests too.

With no filter, the OkHttp interceptor must reach an edge to learn that a host is not its. It does not leave the request to OkHttp when it
cannot, since whoever blocks the edges could then get the app's own requests past Larkwire's pins.
