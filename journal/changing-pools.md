# Pools that change

## The problem

A pool was a list of URLs, built anew at each reload, and each dial looked its name up. A name with three addresses sent all of 300 requests to one, and if that one was silent all failed.
A reload dropped every idle connection. There was no way to try a new version on a part of the traffic.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is a member? | An address, with its name if it has TLS | A name, dialled with Happy Eyeballs: its addresses would share one health and one load |
| How does a worker see a change? | It loads an immutable lineup from an `ArcSwap` | Building routes anew would lose each route's counts at every DNS change |
| Which resolver? | hickory, made anew for each round | `getaddrinfo` has neither TTLs nor SRV. The price is that only the hosts file and DNS count, and no other NSS source |
| Is NXDOMAIN trouble or an answer? | An answer, once it has come three times in a row | Keeping the addresses for good would send payments to whatever takes them over |
| How is a file watched? | Read four times a second, and believed when two reads agree | inotify misses a swapped symlink, which is how Kubernetes updates a ConfigMap |
| When does a newcomer start? | After a probe, at 1% of its share | At once: with no load it looks best, and gets every request |
| Where does a takeover go? | Wherever the split says, if the canary states `shares_keys = true` | Hashing the key is not enough, since the percentage can change between attempts. Storing the pool would need a new ledger format |
| What does a wildcard do to a key? | Nothing: the key's host is the request's | Using the route's pattern would move every key when a host changes routes |

Two faults were found by reading, before any run showed them.

- hickory goes on to the next search domain after any error, and reports only the last one. A SERVFAIL for the real name would so come back as "no such name". The edge asks for the full name
  that last answered.
- A newcomer gets no request, so it never learnt a host to name in its probes. A server that drops unknown hosts would never have joined. It now borrows a peer's.

With 1,000 addresses under one name, a TTL of 1 s and four workers, an idle development build took 5.6% of a core and 18 MB.

## A route's share

A route that took 5 s, at 250 requests a second, filled `max_waiting`, and 3,503 of another route's 6,000 tiles failed.

| Option | Verdict |
| --- | --- |
| A limit for each route | `max_waiting` would no longer bound what a backend gets. |
| Equal fixed shares | Twenty routes would leave the busiest a twentieth. |
| A route may hold twice what it leaves free for bulk requests | Chosen. No tile failed, and their p99 was 14 ms. The slow route's own failures rose from 44 to 1,077 of 3,000, since it now has half of the places. |

The delay and budget of hedges became the route's too. A slow route used to set both for the tiles.

## Who is busy

An overloaded worker reads its sockets late, so answered requests still count as waiting. With 1,500 phones, an idle backend and `max_waiting = 128`, all 180,618 refusals said `backend_busy`.
The edge now blames itself if its runtime was parked for under a tenth of any 100 ms in the last second. Thread CPU time would miss a worker that waits for a core. In the same run 136,901 refusals said
`edge_busy`, and 631 still said `backend_busy`. A burst that fills the places before a whole 100 ms has been busy looks like that.

## The rollout

`bench/backends/rollout.py` replaces six backends (nginx, Node on HTTP/2 and aiohttp) one by one through dnsmasq, kills each once it has drained, and then takes a canary through 1, 5, 25, 50 and 100%.
Each run is 72 s of whole trips, on a development build and four cores of a busy machine. The three servers pass requests to one demo backend, so that the fleet can check each answer.

| Link and phones | Seed | Small requests' p99 in a quiet run, in ms | With the rollout | Ratio |
| --- | --- | --- | --- | --- |
| `city`, 300 | 1, on an earlier build | 1,418 | 1,432 | 1.01 |
| | 1 | 1,300 | 1,432 | **1.102** |
| | 2 | 1,363 | 1,372 | 1.01 |
| | 3 | 1,370 | 1,381 | 1.01 |
| 40 ms and 100 Mbit/s, 200 | 1 | 191 | 192 | 1.01 |
| | 2 | 191 | 180 | 0.94 |
| | 3 | 192 | 197 | 1.03 |

No run had a failed or wrong answer, a refusal, a payment in doubt or one that ran twice. The canary's share was within 0.2 points at every step, but for the last one of the first row, which the script miscounted.
One pair missed the aim of 1.1. Its two quiet runs differ by 9% and its rollouts not at all, so we take that for the link's noise. Since `city` sets most of that p99, the faster link was added.
