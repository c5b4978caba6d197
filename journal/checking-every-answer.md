# Checking every header list and every payment from outside

## The problem

A phone can check a response body by itself, since the right body follows from the path. It cannot see what reached the
backend, and a header table that is silently out of step corrupts exactly that. The check has to work through any
proxy, so that peers are held to it too, and must not distort the bytes that are being measured.

## Options

| Option | Cost on the link | Why or why not |
| --- | --- | --- |
| Echo the header list | about 1,500 bytes a response | Larger than the 400-byte answers whose wait is the main figure. |
| The phone sends a digest | a changing request header | It adds to the request header bytes, the second figure. |
| Compare logs afterwards | none | Every run would need both histories, and `wrong` could not be counted live. |
| **The backend returns a digest** | 11 characters a response | Chosen. |

Only the last was built. The first three fail on arithmetic.

The digest covers what HTTP obliges a proxy to keep. The order of different names is left out, because hyper's header
map does not keep it and nginx need not. The simulator, which has no backend between the two ends, checks the exact
ordered list.

The same digest names a request in histories, so no request ID has to be added to a workload. A replay carries the
digest of the attempt that ran, and that attempt's phone is on record. That gave "no stored response went to another
caller" without any notion of identity in the backend. 48 bits were planned at first: among 10 million requests two
would collide in about one run in six, so it has 64.

## What the checker found on its first real run

The reference workload on a stock congestion controller, which made tiles crawl: 554 bodies had made no progress for
longer than their limit of 30 s, some for 43 s. The client fetched a stalled body again and started the limit afresh. It now
counts from when the app began to wait (`4a77e51`).

## Phones per socket

A phone needs no socket of its own, but peers that tell clients apart by address do best with one. The fleet gives each
connection a socket while the limit on open files allows, and beyond that shares them, telling phones apart by a tag in
their connection IDs. A stateless reset carries no tag, so it goes to every phone on that socket and edge.

7,500 phones and 5,800 requests a second fit in three threads of a 4-core virtual machine: on 13 of 16 such machines
under 0.4% of requests started over 50 ms late, and on the worst 8%. The profile is flat.
On a machine with a load of 70 on 32 cores
the same code started 60% of its requests late: its threads spent more time waiting for a core than running. A load
generator that falls behind blames the server, so the fleet now counts late starts and warns.
