Replaced by [edge-or-plain-server](edge-or-plain-server.md).

# A refusal speaks for one hop

## The problem

An edge's `unavailable`, `invalid` or `stale` says that the copy which it got did not run. The client took that for "my attempt did not run".
An HTTP proxy that repeats a write makes those two differ (F691, since 0.1.0). A reader found it in the regions' `draw_again`.

A tester then put nginx and HAProxy before two edges, and had the first copy run and the second be refused in each way. Of 184 cases on 49d4bf41,
16 paid twice, 80 ran and were called not processed or invalid, and 16 returned the proxy's own 502 or 503 as the payment's result.
That last fault needs no repeat at all, and nobody had listed it. By default nginx repeats a keyed PUT and adds no forwarding header.

## Options

| Design | Outcome |
| --- | --- |
| The edge looks for `via`, `forwarded` and `x-forwarded-for` (010f2f01) | A guess. It missed default nginx, stored handles, the app's own keys and shedding |
| The operator states that a proxy repeats writes | The default would be unsafe |
| The edge weakens every refusal to a peer that is not Larkwire | Third-party clients would lose true verdicts |
| After a refusal, ask for the key's status | `absent` proves nothing while a copy is on its way, and an expired token cannot ask |
| Bind each refusal to a TLS exporter's value | Sound, but costs a header and a secret for what is a property of the connection |
| **Both ends name themselves in the handshake** | Chosen. It costs 12 bytes in a TCP hello, and nothing for a request |

The fault was the client's inference, so the client has the rule: an answer that may have been relayed counts as "an attempt may have run".
All of the existing logic for that state then applies, and no verdict needs a case of its own. A relayed payment's error with no verdict is asked about again,
since a backend's comes back as a replay and a proxy's does not.

QUIC already had a transport parameter that only Larkwire sends. TCP has a new ALPN name for HTTP/2.

## What it costs

- Behind an HTTP balancer, and over TCP to an edge of 0.3.0, a refused write ends as unknown. At the latter a declined payment also takes one more round trip.
  `balancers_send_writes_once` is the operator's word that brings back the old outcomes.

## Phones of earlier releases

Their clients have the fault, and only the edge's words can cover for it. The first version (a230eb97) said `running` to every drawn key from an unnamed peer.
Those phones cannot name themselves over TCP, and `running` keeps a phone at its edge. So a phone with no proxy would have sat at an edge that takes no payments, as half of them do during the migration.
The tester also showed a second charge that it missed: after `stale`, a phone gives the same key a new stamp.

The edge now weakens `unavailable` and `stale` wholly where a proxy is certain: HTTP/1.1, which no phone speaks to an edge, or a forwarding header. From any other unnamed peer it weakens
only what could lead to a new key or stamp. The second version (c9105239) did so only for answers that named slots, and the tester's phone then heard other slots at its next edge, and paid twice.

No edge can mend the rest. Those clients believe a proxy's own 502 and its refusal of a stream, which the edge never sees. They also believe `invalid`. So the changelog has operators pass TLS through while such phones remain.

The third version (83a6111a) asked whether this edge knew its slots. One that had started with its shards out of reach did not, though its neighbours did, so a phone paid twice again. It now asks whether several shards are listed.
An edge that waits for the migration is still exempt, so that phones can leave it.

## Results

A payment runs at one edge, whose link to the proxy is then cut, and the proxy repeats it at another, which may be healthy, dead, rate-limited, overloaded, in another region, short of its ledger or set up differently. Controls have no cut. The proxies are nginx 1.22 and HAProxy 2.6, with and without `x-forwarded-for`.
Keys are drawn, stored in a handle, or the app's own. The ledger has two PostgreSQL shards, and the backend counts the runs. This is one run of each case on the final code.

| Phones | Cases | Right | Paid twice | Ran, but called not processed or invalid | The proxy's 5xx as the result |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 138 | 138 | 0 | 0 | 0 |
| 0.4.0, which also know another region's proxy | 54 | 54 | 0 | 0 | 0 |
| 0.1.0 to 0.3.0 | 414 | 279 | 0 | 99 | 36 |
| The same, with another region's proxy | 162 | 153 | **6** | 3 | 0 |

Those six drew a new key after [HAProxy's refusal of a stream](bugs/bug-F880-refused-stream-had-run.md). New phones did too, until that was fixed.
